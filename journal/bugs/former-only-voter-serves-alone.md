# The former only voter of two sites served alone

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/former-only-voter-serves-alone`).
- **Showed:** an image from before the voter had moved booted behind a cut, granted a fence again and acknowledged a write.
- **Cause:** nothing barred its recovery election, since its files rightly said that the cluster has one voter.
- **Fix:** an only voter without a mark waits for another listed site's maps, or for a vouch. Once it has led under this release, which never moves an only voter, it notes that in the file `only-voter` and waits no more.
- **A wrong first version** used the stamp's `small` for that note, which lifted the bar of `voters:` too.
- **Cost:** a cluster of two sites whose upgrade is a reboot needs both sites once, or a vouch.
- **Tests:** the case, `TestAnOnlyVoterFromAnEarlierReleaseWaitsForItsOtherSite`.
