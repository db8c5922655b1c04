# A tap froze the explorer's list

**Found by** a test of the explorer in a browser.

**How it showed.** On a phone, a history got no new rows after a tap, under a green "live".

**Cause.** A list holds still under `:hover`, which a touch screen leaves set.

**Fix.** Only a mouse or the keyboard holds a list, and the page then says "list paused".

**Test.** The browser test "holds a list still only for a mouse or a keyboard, and says so".
