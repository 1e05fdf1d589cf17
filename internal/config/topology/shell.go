package topology

import "regexp"

var shellSyntax = regexp.MustCompile(`[^\w@%+=:,./\x{80}-\x{10FFFF}-]`)

// ShellWord writes an id as one word of a command that a person may paste into a shell. It uses backslashes,
// because advice puts quotes around the whole command.
func ShellWord(id string) string { return shellSyntax.ReplaceAllString(id, `\$0`) }
