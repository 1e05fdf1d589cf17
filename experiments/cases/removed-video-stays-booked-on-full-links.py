"""The shared case removed-video-stays-booked needs the edge to reject the removal, which now fits beside the fence.
Here another edge holds the rest of the links until the fence ends."""
import time
import dates, shared


def fill_links(rig):
    dates.give_dates(rig)
    wipe, order, held = rig.wipe, rig.order, []

    def wipe_and_fill(name):
        wipe(name)
        for path in ("up", "down"):
            for kbps in (1024, 256, 64, 16):
                last = time.time()
                while time.time() - last < 1.5:
                    id = "filler-%d" % len(held)
                    if "admitted" in rig.call("e2", "Reserve", id=id, path=path, kbps=kbps, ttl="600s", wait="1s"):
                        held.append(id)
                        last = time.time()
                    time.sleep(.02)

    def free_and_order(*args):
        if args[0] == "fence":
            rig.need(rig.booked() == {"call": 6064}, "the edge took the removal")
            for id in held: rig.call("e2", "Release", id=id)
        return order(*args)

    rig.wipe, rig.order = wipe_and_fill, free_and_order


shared.run("calls/removed-video-stays-booked", fill_links)
