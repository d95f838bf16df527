# A full disk left a new certificate with an old key

Found by an independent model-run test, `cases/backups/full-disk-breaks-authority-switch`.

**Showed.** A repeated `switch` and then `retire` exited 0, and one site could not start.

**Cause.** The certificate was written even if its key had failed, and the repeat looked only at certificates. `retire` looked only at what had been issued, so it also passed after a `switch` that was killed.

**Fix.** Issuing stops at the first error. Both steps look in each folder for a certificate of the old authority, or a key that does not match.

**Cost.** None.

**Test.** `TestASwitchThatStoppedHalfWayLocksNoSiteOut` stops the step at each sync.
