# Grants whose values need longer than their link has

- **Found by** the developers (`cases/failover/large-home-fails-over-late` and `large-acquires-run-out-of-time`, both expected to fail).
- **Shows:** over 10 Mbit/s, an heir does not get 30 records of 1 MB within 15 s, and 12 of 16 such acquires are granted in time.
- **Cause:** a grant comes with its value. The first case's need 24 s. The second's need 13.4 s with their packets' headers, of a call's 14 s.
- **Open, and not attempted.** No order of sending helps the first, and the second would need the link 96% busy from its first moment. Grants would have to come without their values, which the libraries' leases promise to have.
