package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func newLookupsCommand() *cobra.Command {
	var flags connection
	var profiles bool
	command := askingCommand(&cobra.Command{
		Use:   "lookups [ID...]",
		Short: "Find many gateways, and print a line for each as it is answered",
		Long: fmt.Sprintf("Find up to %d gateways. Without arguments, the ids are read from standard input, one a line.\n", fernmoor.MaxBatch) +
			"For a spreadsheet's file, use 'fernmoor audit'.",
		Example:           "  fernmoor lookups 0101000000000007 0102000000000003\n  fernmoor lookups --json < ids.txt",
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		typed, ids, err := readIDs(args, cmd.InOrStdin())
		if err != nil {
			return usageError(err)
		}
		var unsure, absent error
		for result, err := range agent.Lookups(cmd.Context(), fernmoor.Batch{IDs: ids, Profiles: profiles, Timeout: flags.timeout}) {
			if err == nil {
				err = printResult(cmd.OutOrStdout(), typed[result.ID], result, flags.json)
			}
			if err != nil {
				return err
			}
			if miss := missOf(result.Caveats, result.Err); errors.Is(miss, fernmoor.ErrNotFound) {
				absent = reported(miss)
			} else if miss != nil {
				unsure = reported(miss)
			}
		}
		return cmp.Or(unsure, absent)
	})
	command.Flags().BoolVar(&profiles, "profile", false, "show each gateway's name, ports and tags")
	takeMaxAge(command)
	return command
}

// readIDs returns the ids, and how each was typed.
func readIDs(texts []string, input io.Reader) (typed map[fernmoor.ID]string, ids []fernmoor.ID, err error) {
	if len(texts) == 0 {
		lines := bufio.NewScanner(textfile.Decode(input))
		for len(texts) <= fernmoor.MaxBatch && lines.Scan() {
			if line := strings.TrimSpace(lines.Text()); line != "" {
				texts = append(texts, line)
			}
		}
		if err := lines.Err(); err != nil {
			return nil, nil, fmt.Errorf("standard input is not one id a line: %w", err)
		}
	}
	if len(texts) == 0 || len(texts) > fernmoor.MaxBatch {
		return nil, nil, fmt.Errorf("give from 1 to %d ids", fernmoor.MaxBatch)
	}
	typed = map[fernmoor.ID]string{}
	for _, text := range texts {
		id, err := fernmoor.ParseID(text)
		if err != nil {
			return nil, nil, err
		}
		ids, typed[id] = append(ids, id), text
	}
	return typed, ids, nil
}

func printResult(w io.Writer, typed string, result fernmoor.Result, asJSON bool) error {
	if asJSON {
		return printJSON(w, answer.Line(typed, result))
	}
	line, advice := recordLine(result.Gateway), answer.Advice{}
	if answer.Failure(result.Err) != nil {
		line = fmt.Sprintf("%s  %v", result.ID, result.Err)
	}
	if errors.Is(result.Err, fernmoor.ErrNotFound) {
		advice = answer.ForAbsent(typed)
	}
	_, err := fmt.Fprintln(w, strings.TrimSpace(line+"  "+strings.ReplaceAll(remarks(result.Caveats, advice), "\n", " ")))
	return err
}
