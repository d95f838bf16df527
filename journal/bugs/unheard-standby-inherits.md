# A controller that could not be heard inherited its own records again and again

- **Found by** an independent model-run test (`cases/failover/unheard-standby-inherits`).
- **Showed:** without UDP it attached over TCP after each expiry and took the orphans, for over 45 s.
- **Cause:** a new attachment counted as heard, and surveyors counted its room.
- **Fix:** an heir needs a proven or excused renewal in this attachment. Statistics mark the sessions that lack one, and surveyors leave their room out. The case takes 11.2 s with a TTL of 10 s.
- **Tried first:** the rule for heirs alone took 17 s, because the room that nobody could use hid the need for a new division.
- **Cost:** a new attachment can inherit only after its first round trip.
- **Test:** `TestOnlyAProvenRenewalMakesASessionFitToInherit` in `internal/core/liveness`.
