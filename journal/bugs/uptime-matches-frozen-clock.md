# Witnesses whose uptime matched a frozen clock vouched for it

- **Found by** the simulator, as what [an earlier fix](restarted-witness-vouches.md) left.
- **Showed:** a region froze at 60 s of the fleet's time, and the others restarted. If they had counted 60 to 65 s at the thaw, their answers gave its reports as fresh, with no flag.
- **Cause:** only a node that leapt to another count doubted it. Here the restarted nodes did not leap, and the frozen ones leapt too little for their reports to expire.
  Counts within 400 ms were even taken for one, as those of a new fleet are.
- **Rule:** when two counts meet, nothing that either holds may be given out. If they are 5 s apart or more, the leap of one and its wait see to that already.
  If they are closer, the node that sees both goes on from 10 s past the later, under a new name. All others then join that as they would any far count.
- **Test:** `TestWitnessesWhoseUptimeMatchesAFrozenClockCannotVouchForIt` tries 81 uptimes from 10 s before to 10 s after. Without the rule it fails, first at an exact match.

## Options

| Option | Verdict |
|---|---|
| Each node drops its batches, porters' loads and rows as it meets another count, and filters its answers. This was the model-made review's patch | Not built. It takes about 45 lines in four places, and each later cache would need its own. A leap makes every age large in one place |
| Leap by 5 s | Rejected on paper. After a message's delay the new count is under 5 s ahead of the node's fellows, which would then leap again, without end |
| Name the new count by a hash of both | Rejected on paper. In a cold start k counts could meet as up to k² new ones. The higher name plus one leaves at most k − 1 |
| Keep one of the two names | Rejected on paper. A third region of that count, frozen 4 s later, would take the leap for the making up of its own freeze |

## Cost

Only a fleet whose nodes all restart together has close counts. In the simulator, at 3,000 sites that start within 0, 4 and 12 s, no node leapt more than 9, 5 and 5 times.
The last leap came within 6 s of the last start, while sites are flagged anyway.

    go test ./internal/lab/searchsim -run BecomeOne -v -sites 600

## What the leap uncovered

`search/restarted-region-trusts-frozen-two` then failed in 3 of 6 runs, with old reports in flagged answers. The restarted nodes' leap made them suspect a split sooner, so at the thaw they had given up on their witnesses.
A query at such a node waited for nothing, not even after its own answers had brought the frozen count. Release 0.5.0 does the same after a longer freeze.
Now no answer leaves a node that is unsure of its time, whenever it became so. `TestANodeThatHasGivenUpOnItsWitnessesStillWaitsAfterJoiningTheirCount` fails without that.
