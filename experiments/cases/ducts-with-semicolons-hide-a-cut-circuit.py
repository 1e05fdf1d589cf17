"""An inventory has `ducts: river; bridge`, as a spreadsheet's cell lists them. `route --down river` must take that circuit out, or refuse the file
as it does with a comma. CONTROL=1 writes a comma."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from rig import *

p = run("route", write("inventory.yaml", """max_ttl: 4h
nodes: [{id: olt, edge: true}, {id: hub}]
circuits:
  - id: CKT-1
    ends: [olt, hub]
    capacity: 10Gbps
    ducts: river%s bridge
  - {id: CKT-2, ends: [olt, hub], capacity: 10Gbps, metric: 5, ducts: river}
  - {id: CKT-3, ends: [olt, hub], capacity: 1Gbps, metric: 10}
services: [{id: vod, from: [hub]}]
""" % ("," if CONTROL else ";")), "--down", "river")
if p.returncode and "duct" in p.stderr: verdict(False, "the file was refused")
must(p)
verdict("vod: [CKT-3/olt]" not in p.stdout, "with the river cut: " + p.stdout.splitlines()[-1].strip())
