# Identities and revocation

Thousands of unattended machines need identities, and a failover must depend on nothing but its
cell. That decided these choices; none was a matter of speed.

- **Rights are in the certificate**, as one URI with the role, name and key prefixes. A table of users in
  the root quorum would allow changes without reissuing, but a node could then admit nobody new while the
  root is down. The identity is worked out once for each gRPC connection, and calls pay nothing for it.
- **Revocation is a signed file**, for the same reason, and it never expires: a list that must be renewed
  turns a forgotten job into an outage. The price is that the operator copies it to every site. It is loaded
  apart from the node's own key, so that a half-finished rotation cannot hold it up.
- **Certificates are valid from 1970.** An edge machine may boot with its clock reset, and a start date
  protects against little. Expiry closes clients' connections but not nodes': a clock that jumps forward
  must not cut a quorum.
- **Session resumption is off**, so that every connection is judged by the current list.
- **P-256, not Ed25519**, because browsers and some gRPC stacks refuse Ed25519 certificates.

Nodes poll their four files every 2 s. File notifications would be quicker, but each takes an inotify
instance, of which a user has 128 by default, and the lab runs 1,000 nodes on a machine.

## Replacing the authority

Cross-signing would let a new certificate pass with those who trust only the old authority, and save one round of copying.
But released authorities have a path length of zero, and after a leak every `ca.crt` must change anyway. So there are
three steps: trust both, sign with the new, trust the new. The stage is not recorded. It follows from how many
certificates `ca.crt` has and which one `ca.key` fits, so each step is one rename.

The Go client was the hard part. Its users hold a `tls.Config`, whose `RootCAs` has no hook, and `VerifyConnection` is not
told the name when that is an IP address. A new option would have left existing programs locked out after the switch.
So the library remembers which file each pool came from, and reads it again for each handshake.
