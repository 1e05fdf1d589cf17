"""A typo gives e2's api the address of its own peer port. `apply` must refuse that, or else e2 must come back from a crash once the right file
has been applied again. CONTROL=1 mistypes the port as a free one."""
import sys; sys.path.insert(0, "../shared/bugs/guards")
from rig import *

good = topology(3); found(good)
if len(fill(2, 1000, 5, path="p")) != 5: unproven("e2 did not admit")
typo = write("typo.yaml", open(good).read().replace(ip(2) + ":7200", ip(2) + (":7202" if CONTROL else ":7102")))
run("check", typo)
p = cli("apply", typo)
if p.returncode and "7102" in p.stderr: verdict(False, "apply refused it")
must(p); time.sleep(1)
kill(2)
must(cli("apply", good, quiet=True))
for _ in range(3):
    start(2)
    if ready(2, seconds=5): verdict(False, "e2 is back")
    if procs[2].poll() is None: unproven("e2 runs, but is not ready")
verdict(True, "the typo is undone, but e2 exits with %d at every start: %s" % (procs[2].poll(), log(2).splitlines()[-1]))
