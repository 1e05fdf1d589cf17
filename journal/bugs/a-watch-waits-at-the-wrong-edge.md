# A watch waited for ever at another edge's address

**Found by** a model tester of the clients, with `follow-is-silent-at-the-wrong-edge.py`.

**How it showed.** An `apply` gave an edge's address to another edge. With an older copy of the cluster's folder, `events` said "e1 answers there, not e0", but `events --follow` printed nothing and never ended.

**Cause.** gRPC keeps only the text of a handshake's error, and the client knew a refused certificate by the words `x509: `. The command's own check has other words, as would any caller's.

**Fix** (`client/trust.go`). The client wraps the error of a caller's own check in the standard library's `CertificateVerificationError`, and knows that by its text.

**Test.** `TestAWatchEndsWhenTheCallersOwnCheckRefusesACertificate` hangs without it. The script holds.

**Cost.** A caller's check that fails for a passing reason now ends the watch too. The caller goes on from its cursor.
