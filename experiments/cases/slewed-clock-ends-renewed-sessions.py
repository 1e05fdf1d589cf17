"""A session keeps its reservation live, and one wall clock may be slewed by any amount. The caller's clock is being slewed forward at chrony's
default rate, with no other fault. The session must outlast a correction that is larger than its ttl. CONTROL=1 leaves out the slew."""
from slewed import *

e = cluster(3)[0]
slewed_session(e, "4s", 8000)
slew(0 if CONTROL else CHRONY)
began = time.time()
if not within(65, lambda: "ended" in said(), .01): finish(0, "the session lives")
live = e.call("Get", id="session").get("reservation")
need(live, "the reservation has truly expired: " + said())
finish(1, "after a correction of %.1f s the session %s, while the edge holds it for %.1f s more"
       % ((time.time() - began) * CHRONY / 1e6, said().splitlines()[1], moment(live["expiresAt"]) - time.time()))
