# A number as people write it hid its host

- **Found by** an independent model-run test (`cases/user/written-number-hides-host`).
- **Showed:** `12,500`, `1,5GiB` or `−3` in a values file became a label, so `sessions > 10000` left the host out with no flag.
- **Cause:** whatever did not parse as a number was text.
- **Fix:** unquoted text is refused if it has the shape of a number with separators, a decimal comma, another minus or another script's digits. To read it would be a guess: `1,500` is either of two numbers.
- **Rejected:** to refuse whatever is a number without its commas and spaces. That also takes `80,443,8080` and `1 2`, which are no number anywhere. `80,443` does need quotes now.
- **Left:** `4G` and `30s` stay labels, since such labels are common and neither has one of our units.
- **Test:** `TestANumberAsPeopleWriteItIsNeverTakenForText`.
