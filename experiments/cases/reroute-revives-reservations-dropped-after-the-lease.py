"""The shared case `reroute-revives-dropped-reservations`, which ends a trusted disk's fence at once. That is now refused until its lease of 8 s is over.
The edge does start again, so --never-again would be untrue. This gives the order again until it is taken."""
import shared


def adapt(rig):
    must = rig.must

    def outwait_the_lease(*args):
        if args[0] != "fence": return must(*args)
        rig.need(rig.within(20, lambda: rig.cli(*args, lines=0).code == 0), "fence end was never taken")

    rig.must = outwait_the_lease


shared.run("starts/reroute-revives-dropped-reservations", adapt)
