# Numbers in a topology were silently changed

- **Found by** an independent model-run test (`cases/user/topology-numbers-misread`).
- **Showed:** `weight: 0.25` became 1, `1.9` became 1, `010` became 8, and a blank round trip 0 s.
- **Cause:** the YAML decoder cuts off fractions, reads octal and takes a blank for zero.
- **Fix:** the one function that decodes operators' files compares each number as written with the type of its setting, and refuses those three.
- **Cost:** a file with such a number no longer loads, and each file is parsed twice.
- **Test:** `TestErrorsNameTheCause` in `internal/config/topology`.
