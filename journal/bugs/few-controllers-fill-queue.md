# Sixteen controllers filled a queue for 256

- **Seen:** `history/few-controllers-fill-queue`, a regression from giving each waiting call [a place of its own](../facts-in-the-cell.md).
- **Cause:** the limit of 256 counted places, which used to be controllers.
- **Fix:** first places and further ones are counted apart. A queue takes 256 sessions and 16 further places for each. Those are pooled, since one Python session could already take 256.
- **Cost:** a queue that is longer than 256 is walked for each newcomer, and a full one is 17 times as large.
