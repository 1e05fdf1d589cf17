"""A file in block style loses its last line, which is the last link of a `protect` list. `apply` must ask, as it does for a path's own links (O6).
Otherwise the next fibre cut sends traffic over a link on which it is not booked. CONTROL=1 lists `protect` first, so that `links` is cut."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from rig import *

parts = ["      links:\n      - up\n      - main\n", "      protect:\n      - up\n      - spare\n"][::-1 if CONTROL else 1]
text = "max_ttl: 1h\ntrust_disk: true\nlinks: [{id: up, capacity: 1Gbps}, {id: main, capacity: 1Gbps}, {id: spare, capacity: 100Mbps}]\nedges:\n"
for e in range(3): text += "- id: e%d\n  %s\n  paths:\n    tv:\n%s" % (e, where(e).replace(", ", "\n  "), "".join(parts))
if CONTROL: text = text.replace("protect:\n      - up\n", "protect:\n")  # Or the cut file would be refused for another reason.
found(write("net.yaml", text))
p = cli("apply", write("cut.yaml", "".join(text.splitlines(True)[:-1])))
if p.returncode and "cut short" in p.stderr: verdict(False, "apply asked")
must(p); must(cli("link-down", "main", quiet=True)); time.sleep(1)
got = fill(2, 20000, 20, path="tv")
verdict(True, "apply asked nothing; after a cut of main, e2 admitted %d Mbps whose real protection has 100" % (20 * len(got)))
