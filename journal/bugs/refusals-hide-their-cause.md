# Three refusals hid their cause

- **Found by** an independent model-run test (`cases/user/refusals-hide-their-cause`).
- **Showed:** `weight: "3"` "should be a whole number". `log_level: warning` gave the logger's own error. A Persian label was "not printable text".
- **Fix:** a value that only its quotes make text is told so. Any value that its own type refuses gets its line and its setting. An invisible character is named, and labels may have the two joiners. IDs may not, since two would look the same.
