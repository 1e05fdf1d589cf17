# The nginx recipe refuses every viewer

**Found by** a model tester, on real processes of 9f70c727. **It is open.**

**How it showed.** The recipes, run in order, gave the viewer 401. 0.7.0 gave 200.

**Cause.** An earlier recipe lists a tenant. From then on [only the node's own account may call without a token](../tenants-caveats.md), and nginx's workers have another.

**To try.** Give the recipe and its example a `reserve` token.

**Test.** `nginx-recipe-refuses-every-viewer`.
