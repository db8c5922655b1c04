# In a browser on a slow line, a watch downloaded one busy slot again and again

**Found by** a test in Chromium, with a slot of about 400 kB. At 256 kbit/s the page took 104 s and 3.3 MB, where Node took 19 s and 0.65 MB. At 128 kbit/s it had 64 of 300 outcomes after 240 s.

**Cause.** A page sees only whole messages of a WebSocket, so a long span looks like a stalled gateway. Each try was given up, and stayed on the line ahead of the next.

**Fix.** Once such a wait has run out, the chain's next span comes by a call, whose bytes a page does see, as long reads already did. The watch then returns to the stream. Only one watch does this at a time for a gateway, since a page has few connections. The same page took 32 s and 1.0 MB at 256 kbit/s. At 128 kbit/s, with a busier slot, it took 170 s and 2.7 MB, and Node 63 s and 1.1 MB.

**Wrong guesses.** Cutting short spans inside a slot cannot do it, since a page of up to 4,096 outcomes is never split. Letting the wait double without a bound passed my simulated test, and changed neither figure in Chromium.

**Cost.** A span that was given up still arrives once in vain.

**Test.** "a follower in a browser crosses it too, though its stream shows nothing of a span until that is whole".
