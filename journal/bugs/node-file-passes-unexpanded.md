# Blank settings and unexpanded paths passed the check

- **Found by** an independent model-run test (`cases/user/node-file-passes-unexpanded`).
- **Showed:** a blank `durable_mark_dir:` left durable marks off. `data_dir: ~/kestrel` made a folder named `~`.
- **Cause:** YAML's decoder passes over a blank, and only durations were checked for one. Paths were taken letter for letter.
- **Fix:** every file refuses a blank single value, and `""` for a setting that has a default. A section may still be empty. Paths with `~`, `$NAME` or `{{` are refused, also by `init --data-root`.
- **Rejected:** to expand them. A node's user is not the operator, and an existing node would start on an empty folder. Also to accept a folder that exists: a `mark_dir` would pass until the next reboot.
- **Test:** `TestErrorsNameTheCause` in `internal/config`.
