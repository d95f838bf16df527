# The judge of `checked-promises` rejected a right handoff

- **Found by** an independent model-run test.
- **Showed:** three runs of eight broke the rule `handoff`, and no other. A handoff to `c5@r1-s2` had made `c5@r1-s1` the owner.
- **Cause:** that controller had opened its session at a neighbour. It is listed there, and takes handoffs under its own site's name too. The judge only compared the two names.
- **Fix:** the judge also takes the name under which the addressed controller recorded its present session. Any other owner is still a breach.
- **Cost:** none.
- **Test:** the three records, judged again, have no breach where they had 12. The judge still rejects all 29 doctored copies of each, one of which hands records to a session that has been replaced.

**Failed attempt:** taking any name that the controller ever had. A model-made review found that this would pass a handoff to its dead session.
