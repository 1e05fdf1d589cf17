"""--ca-cert ends with the root, as the manual asks, but lacks the CA between. `init` must refuse or warn, as it does for a missing root, since callers
built on OpenSSL cannot then use ca.crt (K11). CONTROL=1 gives the whole chain."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from authorities import *

make_ca("root"); make_ca("policy", "root"); flags = make_ca("issuing", "policy")
if not CONTROL: sh("openssl x509 -in issuing.crt > only && cat only root.crt > issuing.crt")
p = cli("init", "--topology", topology(3), *flags, quiet=True)
if "chain" in p.stderr: verdict(False, p.stderr)
must(p)
for e in range(3): ship(e); start(e)
if not ready(0): unproven("the cluster did not start")
try: http.client.HTTPSConnection(ip(0), 7200, context=ssl.create_default_context(cafile="root.crt")).connect()
except ssl.SSLCertVerificationError as e: verdict(True, "init said nothing, ca.crt has %d certificates, and a caller that trusts the root gets: %s" % (open(C + "/ca.crt").read().count("BEGIN"), e))
verdict(False, "a caller that trusts the root connects")
