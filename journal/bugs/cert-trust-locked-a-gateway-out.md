# `cert trust` locked a gateway out

**Found by** a model tester.

**How it showed.** Root updated a gateway's credential. The file became root's, so the gateway reached no edge under the new CA, and did not start again.

**Cause.** A file is replaced by renaming a new one over it, which kept only its mode. A symbolic link was replaced too, and its target left stale.

**Fix.** Credentials, certificates and all else that `fsync.Replace` writes keep their owner and group, as far as the user may set them. `cert trust` follows links.

**Cost.** Three system calls for each file. **Test.** `TestACredentialKeepsItsOwnerAndItsLinksWhenItIsUpdated`, which checks the owner only as root.
