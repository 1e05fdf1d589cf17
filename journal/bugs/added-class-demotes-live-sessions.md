# An added class demoted live sessions

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** A class of 10% was added behind `tv`. `apply` asked nothing, and 8 of 10 sessions that named no class ended.

**Cause.** No name means the last class, and only named classes were checked for demotion.

**Fix.** When the last class gets another behind it, `apply` asks the edges. It wants a confirmation if any reservation names no class or a removed one, or if an edge does not answer.

**Cost.** One call to each edge for such a change.

**Test.** `TestApplyTakesNothingUnknownForHarmless`.
