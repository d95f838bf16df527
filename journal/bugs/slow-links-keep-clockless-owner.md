# Slow links keep an owner that gives no clock

- **Found by** an independent model-run test: `cases/permits/slow-links-keep-clockless-owner`. No release had it.
- **Showed:** what a region sent was delayed by 5 s. Owners there with 0.6.0's library kept their records for 17.6 s without a write, where nodes of 0.6.0 took 12.1 s.
- **Cause:** the first fix for [thawed nodes](thawed-node-misdates-permits.md) dated no touch of a session whose renewals give no clock. Its permits then counted from their arrival.
- **Fix:** such touches are dated again. The case now takes 12.1 s.
