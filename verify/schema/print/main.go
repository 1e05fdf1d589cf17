// Command print writes the schema of all that nodes send and store.
package main

import (
	"fmt"

	"headroom/verify/schema"
)

func main() { fmt.Print(schema.Current()) }
