# A build with cgo ran out of memory under `ulimit -d`

**Found** during [another fix](groups-take-uncounted-memory.md), and listed as a known issue. `modify-runs-edge-out-of-memory` in the `admission` cases shows it with such a build, even in its control.

**Cause.** With cgo the C library makes the threads, and gives each a stack of `ulimit -s`, as a rule 8 MiB. A resource limit counts all of that, and the edge allowed a fixed 160 MiB for what is mapped and unused.

**Fix.** Such a build also allows one stack for each core that it uses, and eight more. Smaller stacks would cost nothing, but take C code and an external linker.

**Test.** `TestAResourceLimitAllowsForTheStacksOfThreads` in `host/daemon`. Before, 64 threads took 558 MiB where 160 were allowed for. The case and its control now hold with cgo.

**Cost.** Under a limit of 384 MiB on 32 cores, a build with cgo takes 21,000 reservations, where it took 184,000 and died. Releases, and limits by cgroup, are as before. A limit that the stacks alone exceed still ends the process.
