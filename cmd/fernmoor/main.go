// Command fernmoor runs a gateway of the directory, and asks one where others are.
package main

import (
	"os"

	"fernmoor.example/fernmoor/internal/ways/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
}
