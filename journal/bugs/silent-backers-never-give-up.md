# Silent backers of a lost train never gave its views up

**Symptom.** With 6 of 9 sequencers, two lying leaders in a row and one node down, the log stopped for good. No release had this.

**How it was found.** By a review of trains, which read each way in which a view can end.

**Cause.** A node had backed two blocks without a vote, and then saw a rival of the first notarized. It could never vote for the second, and had no timeout while it waited to. With 5 of 7 it follows the others'
votes to nullify. With 6 of 9, three were stuck, and three are too few to be followed.

**Fix.** Such a node counts as orphaned, and a view without its vote also has a timeout. The test is `TestSilentBackersOfALostTrainGiveItsViewsUp`.
