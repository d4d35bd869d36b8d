package cli

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/forward"
)

func newForwardCommand() *cobra.Command {
	var agents connection
	var config forward.Config
	command := askingCommand(&cobra.Command{
		Use:   "forward --to URL --state FILE [PREFIX... | FROM TO]",
		Short: "Send an agent's history to a webhook or an MQTT broker",
		Long: "Send each stored event of an agent with a standing picture, in order and at least once, until interrupted.\n" +
			"It waits out any failure of either side, and goes on from its place after a restart.",
		Example: "  fernmoor forward --to https://oms.example/hooks/fernmoor --state oms.place\n" +
			"  fernmoor forward --to mqtt://127.0.0.1/fernmoor/events --state mqtt.place 0100000000000000/8",
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &agents, func(cmd *cobra.Command, agent *client.Client, args []string) (err error) {
		if config.Target.URL == "" || config.StateFile == "" {
			return usageError(errors.New("give the target with --to URL, and a file for the forwarder's place with --state FILE"))
		}
		if config.Ranges, _, err = parseWatchArguments(args); err != nil {
			return err
		}
		config.Source, config.Log = agent, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		defer outlastHangups(config.Log)()
		return forward.Run(cmd.Context(), config)
	})
	flags := command.Flags()
	flags.StringVar(&config.Target.URL, "to", "", "a webhook's `URL`, or mqtt[s]://[USER@]HOST[:PORT]/TOPIC")
	flags.StringVar(&config.StateFile, "state", "", "`FILE` in which to keep the place; it is made if it is missing")
	flags.BoolVar(&config.FromNow, "from-now", false, "at the first run, send only who is dark, and none of the outages that have ended")
	flags.DurationVar(&config.DownAfter, "down-after", 0, "hold each down back for so long, and drop it if the gateway returns")
	flags.StringVar(&config.Target.PasswordFile, "password-file", "", "`FILE` that holds the password of the URL's user, or else a webhook's bearer token")
	flags.StringVar(&config.Target.SecretFile, "secret-file", "", "`FILE` that holds a key in base64, to sign requests as Standard Webhooks do")
	flags.StringVar(&config.Target.CAFile, "to-ca-file", "", "for the target, trust the certificates in this PEM `FILE`")
	flags.Lookup("api").Usage = "the agent's `HOST:PORT` or URL; of several, only the first is used [$FERNMOOR_AGENT]"
	flags.Lookup("timeout").Usage = "how long the agent may be silent before it is asked again"
	flags.Lookup("json").Hidden = true
	return command
}

// outlastHangups keeps the signal that reloads an agent from ending the process, until stop is called.
func outlastHangups(log *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			log.Info("the forwarder needs no reload: it reads its files again each minute")
		}
	}()
	return func() {
		signal.Stop(hangups)
		close(hangups)
	}
}
