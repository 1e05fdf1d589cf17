"""The shared case of that name, which wants none of 70 restored reservations to renew. Those that fit beside the fence now do.
Until they renew, all 70 must read as unconfirmed, and the events must call none of them confirmed. Most must still fail to renew."""
import re
import shared


def adapt(rig):
    need, call = rig.need, rig.call

    def need_most(ok, what):
        still = re.fullmatch(r"only (\d+) are still unconfirmed", what)
        need(int(still[1]) > 35 if still else ok, what)

    def judge_events_before_any_renewal(edge, method, **body):
        answer = call(edge, method, **body)
        if method == "ListEvents":
            latest = {e["reservation"]["id"]: e["reservation"] for e in answer.get("events", [])}
            need(rig.CONTROL or len(latest) == 70, "the events speak of %d reservations" % len(latest))
            need(all(call(edge, "Get", id=id)["reservation"]["unconfirmed"] for id in latest), "some were confirmed with no renewal")
            wrong = sum(not r["unconfirmed"] for r in latest.values())
            if wrong: rig.finish(1, "the latest event calls %d unconfirmed reservations confirmed" % wrong)
        return answer

    rig.need, rig.call = need_most, judge_events_before_any_renewal


shared.run("load/events-call-unconfirmed-reservations-confirmed", adapt)
