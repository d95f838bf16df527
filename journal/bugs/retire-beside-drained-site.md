# A retirement that needed a drained site never ended

Found by an independent model-run test, `cases/fleet/retire-beside-drained-site`.

**Showed.** It was accepted, 14 replicas stayed, and status gave no cause.

**Cause.** The check counted drained sites as room, and repair does not use them.

**Fix.** A retirement of a site or region is refused, and names the drained sites, if the others have no room. Sites that have never answered count as no room. Status says what each retirement waits for.

**Cost.** None.

**Test.** `TestARetirementEndsOrIsRefused`.
