"""The first block of a volume never reads again, and the edge fetches that volume from a backup.
A stop must then exit with 0, so that the disk can be replaced. CONTROL=1: every block reads."""
import sys; sys.path.insert(0, "../shared/bugs/hardware")
from rig import *

E = cluster(3, loop={0: 200}, drive=True)
e = E[0]
need(e.reserve_all(["a%d" % i for i in range(60000)]), "no room")
time.sleep(2)
need(e.stop() == 0, "the first stop failed")
e.power_off()
at = e.extents("data/log/events/0.volume")[0][0]
if not CONTROL: e.order(bad_reads=[(at, at + 4096)])
e.start()
need(e.ready() and e.caught_up(), "it does not serve")
time.sleep(5)
code = e.stop()
finish(int(code != 0), "the stop exits with %d: %s; %s" % (code, e.log().splitlines()[-1], os.listdir(e.dir + "/data/log/events")))
