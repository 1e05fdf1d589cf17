"""The shared case of that name, whose set-up waits for a listing to confirm what was restored. A read no longer asks for quota.
Here the holders ask, with an Extend that changes no expiry. The listing must still show every reservation as confirmed."""
import shared


def adapt(rig):
    live = rig.live

    def ask_and_list(edge):
        for r in live(edge):
            if r["unconfirmed"]: rig.call(edge, "Extend", id=r["id"], ttl="1s")
        return live(edge)

    rig.live = ask_and_list


shared.run("starts/unfinished-fence-end-blocks-the-next", adapt)
