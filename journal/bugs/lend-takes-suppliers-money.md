# In the lending example one user took another's supply and fees

**Found by** a test of the examples, run as their READMEs say.

**How it showed.** Bob doubled the price of his one share thirteen times, with supplies that each bought nothing. Carol's
supply of 4,935 then bought no share either, and he withdrew it. And by supplying just before `accrue` he got 422 of a
fee of 445 that Carol alone had earned.

**Causes.** `supply` rounded down without a bound on the loss, and sold at a price that lacked the fees since the last
`accrue`. The recipe on prices taught both.

**Fix.** A loan counts itself in `unposted`, and a supply or withdrawal that finds any posts the price first. A supply that
could lose more than 1 and more than a thousandth is refused, and an empty market's price starts afresh. These go by version 3 of the rules:
`chain run` registers a program's first version, so a second version would have left every new market with the bugs.

| rejected | why |
|---|---|
| new shares count from the next `accrue` | Carol and Bob both supplied before the same `accrue`, with the loan between them |
| count the fee at the repayment | Bob would supply just before that |
| every supply reads the totals | supplies would wait for each other too |

**A wrong guess.** At first a supply had to buy 1,000 shares once they were dear. A test of the fix made one share dear at no
cost, and so shut out all small suppliers. A supply of a whole number of shares loses nothing, and is always taken.

**Cost.** A supply or a withdrawal waits for open loans, and the first after a loan holds the totals. `HotKeys` says so, and
`TestLoansAtAMovingPriceDoNotWaitForEachOther` expects that one key. Its loans still all end in two slots.

**Tests.** `TestWhoeverSuppliesAfterALoanGetsNoneOfItsFee`, `TestADearShareTakesNobodysSupplyAndShutsNobodyOut`.
