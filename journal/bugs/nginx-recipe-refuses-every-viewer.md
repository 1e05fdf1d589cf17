# The nginx recipe refused every viewer

**Found by** a model tester, on real processes of 9f70c727.

**How it showed.** The recipes, run in order, gave the viewer 401. 0.7.0 gave 200.

**Cause.** An earlier recipe lists a tenant. From then on [only the node's own account may call without a token](../tenants-caveats.md), and nginx's workers have another. The only test ran nginx with no workers and no tenant.

**Fix.** The recipe makes a `reserve` token, and puts it in a file that only nginx's master reads. The example includes that file if it exists.
The manual's other proxies pass on their callers' tokens, `/healthz` needs none, and its Prometheus and Rx recipes had one.

**Considered.** A gate that asks for no token would let any local tenant reserve as the default one.

**Cost.** Two more lines in the recipe.

**Test.** `TestTheNginxRecipeAdmitsAViewerBeforeAndAfterTheTenantRecipe` runs the page's own commands. It replaces the tester's script, which ran the example without them.

**A second reader** finds it as strict under root, which the script needed too: it runs the tenant's recipe first, has real workers, and also checks the booking.
