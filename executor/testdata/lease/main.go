// Command lease has a genesis that fails with what it makes of a time.
package main

import (
	"fmt"
	"os"
	"time"
	_ "time/tzdata" // for a host without zones

	"harborline.example/harborline/app"
	"harborline.example/harborline/executor"
)

var launch = time.Unix(1894708800, 0).AddDate(0, 6, 0)

func main() {
	_ = os.Setenv("TZ", "Etc/UTC") // too late to count
	a := app.New("lease", 1)
	a.Genesis(func(ctx *app.Context, data []byte) error {
		var start time.Time
		if err := ctx.DecodeJSON(data, &start); err != nil {
			return err
		}
		return fmt.Errorf("due %s, launch %s", time.Unix(start.AddDate(0, 6, 0).Unix(), 0), launch)
	})
	executor.Main(a)
}
