# Looking at a fleet that is partly dark

## The problem

`status` and `admin vouch` probe every voter, and waited out the probe of each site in a dark region. That is just when an operator
needs them, and `vouch` is run once for each site.

| Option | Verdict |
|---|---|
| A shorter limit for every probe | A far or busy site would show as down in a healthy fleet |
| Stop once a majority has answered | Status must name each absent voter |
| Go by what the answers say of their peers | Built, as `probe.Glance`. A site that its peers do not hear gets 300 ms and the round trips of a new connection |

A glance can overlook a site that is both cut off from its peers and slow. So repair and recovery, which must find every replica, still wait.

## Result

`kestrel dev` with three regions of three sites, on two cores, one run each:

| | Before | After |
|---|---|---|
| `status`, with a region dark | 2.03 s | 0.33 s |
| `status`, after a power cut of the other regions too | 3.6 s | 0.65 s |
| `admin vouch`, for each site | 2.4 s | 0.64 s |
