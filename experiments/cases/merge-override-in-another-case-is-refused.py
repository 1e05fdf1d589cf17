"""Keys may be in any letter case, and merges work (F2). So `Capacity` must override a merged `capacity`. CONTROL=1 spells both alike."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from rig import *

p = run("check", topology(3, links="[&l {id: L, capacity: 1Gbps}, {<<: *l, id: M, %sapacity: 2Gbps}]" % "Cc"[CONTROL]))
if p.returncode and "repeated" not in p.stderr: unproven(p.stderr)
verdict(p.returncode, "check exited with %d" % p.returncode)
