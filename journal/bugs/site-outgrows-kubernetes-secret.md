# A site's folder did not fit a Kubernetes Secret

Found by an independent model-run test, `cases/runtimes/site-outgrows-kubernetes-secret`.

**Showed.** At 3,000 sites it had 1,120,780 bytes, and a Secret takes 1,048,576. No Kubernetes ran.

**Cause.** The topology named each host three times.

**Fix.** It names one with the default ports once. The folder has 751,998 bytes. The founding maps still have all three addresses, which bounds host names at about 55 characters.

**Cost.** None.

**Test.** `TestASiteOfThreeThousandFitsAKubernetesSecret`.
