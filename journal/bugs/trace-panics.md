# A trace panicked at an outdated answer

Found by a model that traced a seed of chaos. `Outdated` had been added to the outcomes and not to the trace's names, so `--trace` indexed past their end. Nothing outside the simulator was touched.
The name is added. `TestATraceTellsEveryAnswerApart` panics without it, and goes up to `call.Outcomes`, so it covers the next outcome too.
