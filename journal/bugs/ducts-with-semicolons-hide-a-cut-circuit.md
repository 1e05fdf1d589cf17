# Ducts with semicolons hid a cut circuit

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** With `ducts: river; bridge`, `route --down river` left a path on the cut circuit.

**Cause.** Only a comma was taken for a sign of several names, and only outside brackets.

**Fix.** A semicolon or a bar counts too, and so does `/`, `+` or `&` between spaces. In brackets, such a name needs quotes.

**Cost.** An inventory that means one duct by such a name must quote it.

**Test.** `TestDuctsWithoutBracketsAreNotTakenForOne`.
