package indexer

import (
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/keyed"
)

// Command is the whole of the indexer's program.
func Command() *cobra.Command {
	var cfg Config
	var url, database string
	var onlyState bool
	cmd := &cobra.Command{
		Use: "harborline-index", Short: "Keep a chain's state, outcomes and events in PostgreSQL", Args: cobra.NoArgs,
		Example: "  harborline observe payments &\n  harborline-index --database postgres://localhost/shop",
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		cmd.SilenceUsage = true
		var options client.Options
		if options.APIKey, options.TLS, err = keyed.FromEnvironment(); err != nil {
			return err
		}
		if cfg.Observer, err = client.NewObserver(url, options); err != nil {
			return fmt.Errorf("--observer: %w", err)
		}
		if cfg.Database, err = pgx.ParseConfig(database); err != nil {
			return fmt.Errorf("--database: %w", err)
		}
		cfg.Outcomes, cfg.Log = !onlyState, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		return Run(cmd.Context(), cfg)
	}
	flags := cmd.Flags()
	flags.StringVar(&url, "observer", "http://127.0.0.1:8700", "the URL of the chain's observer")
	flags.StringVar(&database, "database", "", "PostgreSQL's URL or connection string (default from $PGHOST, $PGDATABASE and the like)")
	flags.StringVar(&cfg.Schema, "schema", "", "the schema for the tables (default the chain's name)")
	flags.BoolVar(&onlyState, "only-state", false, "leave out outcomes and events")
	return cmd
}
