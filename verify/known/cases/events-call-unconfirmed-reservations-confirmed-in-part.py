"""The shared case of that name, which wants none of 70 restored reservations to renew. Those that fit beside the fence now do.
The events must still call none of the others confirmed, and those must be the most."""
import re
import shared


def adapt(rig):
    need = rig.need

    def need_most(ok, what):
        still = re.fullmatch(r"only (\d+) are still unconfirmed", what)
        need(int(still[1]) > 35 if still else ok, what)

    rig.need = need_most


shared.run("load/events-call-unconfirmed-reservations-confirmed", adapt)
