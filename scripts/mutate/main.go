// Command mutate shows that each of the core's safeguards has a test that fails without it.
//
// It takes one safeguard at a time out of a scratch copy of its file, and runs the test that safeguards/ names for it.
// Run it from the module's root, as `make mutations` does. It exits 1 if a test passes without its
// safeguard, fails with it or does not exist, or if an edit no longer applies or compiles.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

func main() {
	only := flag.String("only", "", "take only the safeguards whose file or name matches this regular expression")
	find := flag.String("find", "", "run all tests of these packages of the core, with commas between, and list those that fail")
	flag.Parse()
	if err := run(*only, *find); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func run(only, find string) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	all, err := readTable()
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(s safeguard) bool { return !wanted.MatchString(s.String()) })
	if len(all) == 0 {
		return errors.New("no safeguard matches")
	}
	try := safeguard.check
	if find != "" {
		try = func(s safeguard) (string, error) { return s.findTests(strings.Split(find, ",")) }
	}
	if failed := tryAll(all, try); failed > 0 {
		return fmt.Errorf("%d of %d safeguards are not shown to be tested", failed, len(all))
	}
	fmt.Printf("Each of %d safeguards has a test that fails without it.\n", len(all))
	return nil
}

// tryAll prints a line for each safeguard, and returns how many failed.
func tryAll(all []safeguard, try func(safeguard) (caughtBy string, err error)) (failed int) {
	errs := make([]error, len(all))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range all {
		group.Go(func() error {
			var caughtBy string
			if caughtBy, errs[i] = try(s); errs[i] != nil {
				fmt.Printf("FAILED  %v: %v\n", s, errs[i])
			} else {
				fmt.Printf("caught  %v: %s\n", s, caughtBy)
			}
			return nil
		})
	}
	_ = group.Wait() // Nothing returns an error.
	return len(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
}
