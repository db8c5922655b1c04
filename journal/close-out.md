# A market is closed out before it runs into debt

**Problem.** In 0.1.0 a position could lose only its margin, and the operator paid the rest. So a long and a short in two
accounts were a free option. A test turned 2,000,000 into 2,900,000 on a move of 20%.

The options were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| take the debt from the loser's balance | the loser withdraws it first |
| share the debt among the winners, or pay them from a pool of collected losses | the pair still gains whenever others hold the winning side, and those others pay |
| refuse a mark that moves over 5% | debts still build up over several moves, unless somebody liquidates in between |
| close only the bankrupt position, against chosen winners | the pair's winner may not be chosen, and state cannot be scanned for one |
| a fixed band around the mark, at which all positions end | safe, but ends them even if every weak one was liquidated in time |
| **end all positions at the first price at which any runs out of equity** | chosen |

A hedge gains nothing only if every lot wins or loses the same on each move. With limited liability, that move can be no
larger than the weakest position can pay. Clearing houses call this a tear-up.

**Finding that price.** A counter for each price holds the number of positions that run out there. The prices have ten
significant bits, so `set_mark` reads under 8,000 counters even from 1 to 10,000,000. Trades change the counters only when
a stop moves, and they commute, so groups are as large as before. The session's number fits in the market's record, so an
order reads no further key.

**The price of it.** One small position that nobody liquidates can close out a whole market, and winners get nothing of
the move beyond it. The query `limits` shows how near that is. Traders who want to stay in have to trade again.

**Positions from 0.1.0** have no counter. Healthy ones can bear 5%, so an upgraded market is closed out once, when its mark
has moved further than that. The operator still covers those that were unhealthy at the switch, as it had promised.

**The quotes of genesis** were a second gift: once the mark had passed one, a taker was paid the difference at once. Such a
quote is now refunded.

That bound [now ends](bugs/upgraded-market-closes-out.md) once a market has no position without a counter.
