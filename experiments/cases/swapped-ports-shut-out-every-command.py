"""One `apply` exchanges each edge's peer and api ports. Commands must find the edges afterwards, or it must refuse or say that restarts
are needed (O14). CONTROL=1 moves both to new ports."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from rig import *

found(topology(3)); text = open("net.yaml").read()
text = text.replace(":7", ":8") if CONTROL else text.replace("peer:", "X:").replace("api:", "peer:").replace("X:", "api:")
p = cli("apply", write("next.yaml", text))
if p.returncode and not CONTROL or "restart" in p.stdout + p.stderr: verdict(False, "apply refused or warned")
must(p)
works = within(20, lambda: cli("status", quiet=True).returncode == 0)
cli("status")
verdict(not works, "apply exited with 0, and commands %s the edges" % ("reach" if works else "no longer reach"))
