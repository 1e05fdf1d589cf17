// Package planted shows that the simulator can fail. Its test builds the simulator with bugs
// put into the source on their way to the compiler, so that none of them is in the shipped
// code, and expects each to be caught under the right name.
package planted
