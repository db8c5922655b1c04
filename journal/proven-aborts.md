# Proving that a bundle did not commit

**Problem.** In 0.1.0 any one chain's abort or absence counted as the bundle's. A test had a third party's chain vote yes
in the log and sign `busy` for the gateway: three verified aborts, and three payments taken. So each chain must give its
word. But a dead chain gives none, and that is when most aborts happen. Its silence proves nothing, since an earlier copy
of the id may have committed at any time in its 10 minutes of validity.

0.1.0 met this only when all of a bundle's chains were down. Its gateway read the slices one at a time and answered
`abort_inferred`, an error without a proof. A resend through another gateway was shed before anyone looked at its id, and
heard of its abort after 61 s in place of 3 (measured on 0.1.0, and not again for this entry).

**Options.** Only the last was built; the others were rejected by argument.

| option | why not |
|---|---|
| the client names the chains that it relies on | the default would be wrong, and a dead one of those still blocks it |
| sequencers sign that no such verdict exists | any gateway could make all of them scan their disks, and they would have to know the bundle rules |
| gateways follow every verdict | work in each slot at peak, for a rare case, and still only a gateway's word |
| the slices travel with each answer | about 330 for a fresh bundle and up to 37,500, again for each of the bundles that one outage catches |
| a pointer, with slices that the client fetches and keeps | |

`proof.Inquest` has the rule, and gateways and clients both run it. Three things keep it short. The header's signed start
time cuts the range to the deadline plus 2 s. A sequencer gives up to 64 slices at once. And a slice whose header is the
parent of a verified one needs no signature check, which covers most of a busy chain's.

**The copy must be in the silent chain's own section.** The first sketch took it from a live chain's. That is unsound: a
gateway can order only a lying chain's entry, the deadline passes, and the dead chain returns. A later, whole copy is
then the first that it sees, the liar votes yes again, and it commits after its proven abort. Using the silent chain's
own slices also gives one shape to every case: one word for each chain.

**The reason** is a second thing that a chain can lie about. If the words differ, the log's reason counts, or else that of
a chain that blames itself. Otherwise the cause is `disputed`.

**Resends.** Before a gateway sheds a bundle, it asks the chains that keep up, and checks the place that they name in the
lagging chain's section. If none can be asked, it reads the stopped chain's last sections. A place sent by the client
would be cheaper, but a new client has none. Letting a share of such bundles through would pile work on a dead chain.
The cost is a lookup for each shed bundle, at most 8,192 at once. It was not measured under a flood.

**Start times and clocks.** A clock that is ahead would make every submission wait. So a client learns its lead from final
headers, from the registry and from the refusal `not_yet_valid`. That needs no proof, since it can only make the start
earlier. A draft with its own salt and expiry gets no start time, since its author counts on its id.

**Measured** on one machine, with a deadline of 200 slots, which is 3.2 s at the usual pace. One chain's executors were
killed or stopped, and then the sender's gateway was killed.

| sender | from sending to the verified abort |
|---|---|
| the Go client, three runs | 3.35 to 3.42 s |
| the command line, through the restarted gateway | 3.35 s |
| the same bytes again, after the deadline | 0.11 s |
| 139 bundles among 2,000 submissions a second, on 4 cores of a crowded machine, with slower slots | 3.96 to 4.22 s |

**What it costs.** An abort that involves a dead chain now takes until the deadline even if another leg failed at once.
No executor waits for that deadline, so the gateway has to keep the slots from falling to their idle pace. Looking up an
abort now reads its section from storage, to learn its chains.

**Left open.** A chain that says yes in the log and denies it to gateways keeps its bundles' senders from any answer: the
commit is true, and lacks that chain's word. A transaction on a dead chain has no proof either way.
