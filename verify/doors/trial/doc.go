// Package trial tests enforce: false and the planner's tools on real processes.
package trial
