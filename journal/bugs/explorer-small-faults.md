# Dead ends and stale words in the explorer

**Found by** a test of the explorer in a browser. Each has a browser test in `explorer.ts` or `errands.ts`.

| how it showed | cause | fix |
|---|---|---|
| A lapse's id led to an account that nothing names | The page took a scheduled call's id for an account, as an errand's is | The lookup has the outcome, and the page shows it. A search for the id leads there |
| A page that was opened before its submission was sent never found it | "Not found" counted as final | It keeps looking, at the pace of other repeated searches |
| Recent aborts named a call that had not failed | They took the leg of whichever chain answered first | They name the legs that refused, or all if only their messages did not fit |
| The banner said "healthy" while the gateway was paused | Only a small tag changed | After 2 s the page is dimmed, and the banner says since when the gateway has not answered |
| An errand's page was titled "Account", without its state or end | The server passed on only excerpts of events | It reads the errand's bytes, which name its home. Only that chain's events count |
| An id with its quotes found nothing | | Quotes, a comma and `"id":` are dropped |
| Green tags had a contrast of 4.1 to 1 | | All four tones are darker in the light theme, and the test computes each ratio |

An errand's payer and its party's history had been [put right already](courier-passes-for-the-payer.md), and now have browser tests too.

**Cost.** Recent aborts fetch all legs of a bundle once. The test of a lapse waits 30 s, which is how long the example's errands live.
