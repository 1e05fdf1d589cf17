// Package planted runs the simulator on altered copies of the core. The source is changed on its
// way to the compiler, so the shipped code has no switch for it. One test plants bugs, and expects
// each to be caught under the right name. Another shrinks the core's limits, so that small
// clusters reach the code that otherwise only large ones do.
package planted
