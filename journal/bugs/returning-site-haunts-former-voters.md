# A returning site made its former fellows unready

Found by an independent model-run test, `cases/fleet/returning-site-haunts-former-voters`.

**Showed.** Three healthy nodes answered 503 for a minute.

**Cause.** Its heartbeats make them start empty replicas, which counted against readiness.

**Fix.** An empty replica with no leader, of a group that the maps do not place at the site, does not count. It goes away by itself as before.

**Cost.** None.

**Test.** `TestAStrayReplicaDoesNotCountAgainstReadiness`.
