# A site's new identity lost its appends to the old one's

**Symptom.** In seed 499 of `TestSixVotersAtRandom` a rebooted voter stayed a learner for good, in an idle group.

**Cause.** While a seat passes to a new identity, Raft sends appends to both, through the site's one outbox. An append that does not follow the last one there
displaces those that wait, as a repeat. That ignored whom they were for. So the learner got each entry only after a refusal, and had never caught up when the leader looked.

**Fix.** An append displaces only those for the same identity.
