//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/fleet"
)

// mintedName is the file that lists the tries which gave the eclipse its IDs.
const mintedName = "minted.json"

func mintCommand() *cobra.Command {
	var f scenarioFlags
	cmd := &cobra.Command{
		Use:   "mint SCENARIO --out DIR",
		Short: "Mint an eclipse's IDs, so that a real run can have the puzzle",
		RunE: func(cmd *cobra.Command, args []string) error {
			s, _, err := f.read(cmd, args)
			if err != nil {
				return err
			}
			tenths := 0
			minted, err := fleet.Mint(cmd.Context(), s, func(found, wanted int) {
				if 10*found/wanted > tenths {
					tenths = 10 * found / wanted
					cmd.PrintErrf("%s: %d of %d IDs\n", s.Name, found, wanted)
				}
			})
			if err != nil {
				return err
			}
			text, err := json.Marshal(minted)
			return cmp.Or(err, os.MkdirAll(f.out, 0o750), os.WriteFile(filepath.Join(f.out, mintedName), text, 0o600))
		},
	}
	f.addTo(cmd)
	cmd.Flags().Lookup("out").Usage = "write " + mintedName + " into `DIR`"
	return cmd
}

func (f *runFlags) readMinted(o *fleet.Options) error {
	if f.minted == "" {
		return nil
	}
	o.Replay += " --minted " + quote(f.minted)
	text, err := os.ReadFile(filepath.Join(f.minted, mintedName))
	if err = cmp.Or(err, json.Unmarshal(text, &o.Minted)); err != nil {
		return fmt.Errorf("--minted: %w", err)
	}
	return nil
}
