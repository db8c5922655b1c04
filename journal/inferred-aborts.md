# A bundle whose chains are all down

**Problem.** Outcomes are signed by executors. If every chain of a saved bundle is down, it aborts in the log on time,
but nobody said so: the caller waited until its own timeout. A missing yes before the deadline is not enough to infer
the abort, since an earlier copy of the id may have committed at any time in its 10 minutes of validity.

**Options**, of which only the last was built.

- Ship the evidence to the client. It is every non-empty slice of one chain over that period: up to 37,500 proofs.
- Have sequencers sign that no such verdict exists. Any gateway could then make all of them scan their disks.
- Have gateways follow every verdict. That is work in each slot at peak, for a case that should be rare.
- Read the slices only once a bundle is past its deadline, one at a time, for all such bundles of a chain together.
  It costs nothing until then.

**The answer is an error**, `abort_inferred`, and not an outcome. Clients verify outcomes, and this has no signature.
A caller that took a lying gateway's abort for final would build the bundle again, and pay twice.

**A second opinion.** At first that error ended the call, so a lying gateway could keep a client from an outcome that any
other would have given. Both clients now try one more gateway, and return the error only if that one refuses too. Asking
them all would be no proof either, and costs a saved copy and a deadline at each.

**Left open.** On a chain with a slice in every slot, the read takes longer than the 4.9 s for which the Go client
stays with one gateway (an estimate: 34,000 round trips and checks). That client then ends with `timeout`, as before. A
start time in the header would shorten the period to seconds.
