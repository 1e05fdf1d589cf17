# Ids became shell syntax in advised commands

**Found by** a model tester: `advice-is-not-quoted` in the `guards` cases.

**How it showed.** Pasting the advice `headroom link-up olt1->hub` emptied a file named `hub`, and a link named `x;touch ran` ran its command.

**Cause.** The ids of links and regions, and so of stewards, may be any printable text, and went into commands as they were.

**Fix.** `topology.ShellWord` puts a backslash before each ASCII character that a shell could read as syntax. The quoting libraries use single quotes, which the advice already puts around the whole command, and
double quotes cannot protect `!` in an interactive bash. The live page finds a command's end with the backslashes in mind. Edges' ids need none of this.

**Tests.** `TestAShellReadsAnIDAsItself` gives every printable ASCII character to a real shell. `TestAdvisedCommandsCanBePasted`, in `verify/e2e`, reads the advice of three commands.
