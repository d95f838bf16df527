# A copy of a backup's changes that was cut short was restored as if whole

Found by an independent model-run test, `cases/restore/short-copy-of-changes-restores`.

**Showed.** The restore exited 0 without 6 of 10 synced writes.

**Cause.** Any end without a later mark passed for a crash's, and the marks went with the lost part.

**Fix.** After each sync the follower writes the synced length at the file's start. A shorter file is refused, unless `--partial-changes` is given. That block holds no change, so a power cut that destroys it loses none.
The length has the form of a mark, so 0.6.0 still reads the file. Files that it began have no such block, and are not checked.

**Cost.** One more block for each sync. A tool that takes a file's size before it copies it, while the follower runs, makes a copy that needs the flag.

**Test.** `TestACopyThatIsCutShortIsRefusedUnlessPartIsAskedFor`.
