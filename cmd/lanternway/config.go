package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// systemConfig is the config file of the service that the Debian package installs.
const systemConfig = "/etc/lanternway/config.toml"

// configure sets the flags that the user has not, from the config file.
func configure(flags *pflag.FlagSet) error {
	path, named := flags.Lookup("config").Value.String(), flags.Changed("config")
	// The usual file is about the usual node, and would be wrong for a devnet's.
	if !named && flags.Changed("data") {
		return nil
	}
	if !named && !exists(path) {
		return checkNotMisnamed(path)
	}
	given := map[string]bool{}
	return files.ReadConfig(path, func(setting, value string) error {
		flag := flags.Lookup(strings.ReplaceAll(setting, "_", "-"))
		if flag == nil || flag.Name == "config" || flag.Name == "help" {
			return hintedError{fmt.Errorf("there is no setting called %q", setting), `the settings are the flags in "lanternway node --help"`}
		}
		if _, isList := flag.Value.(pflag.SliceValue); given[setting] && !isList {
			return fmt.Errorf("%s takes one value, and not a list of several", setting)
		}
		given[setting] = true
		if flag.Changed {
			return nil
		}
		if namesPath(flag) && value != "" && !files.IsLink(value) {
			value = resolve(value, filepath.Dir(path))
		}
		if err := flag.Value.Set(value); err != nil {
			return fmt.Errorf("%s cannot be %q: %w", setting, value, err)
		}
		return nil
	})
}

// checkNotMisnamed fails if the config file has the ending that Notepad adds, and that Windows then hides.
func checkNotMisnamed(path string) error {
	if path == "" || !exists(path+".txt") {
		return nil
	}
	return hintedError{fmt.Errorf("the config file is called %s.txt", path), "rename it to " + filepath.Base(path)}
}

// configuredAPI returns where the user's own node listens, or else the system's.
func configuredAPI() (addr string, err error) {
	addr = api.DefaultAddr
	for _, path := range []string{defaultConfig(), systemConfig} {
		if exists(path) {
			err = files.ReadConfig(path, func(setting, value string) error {
				if setting == "api" {
					addr = strings.TrimSuffix(strings.TrimPrefix(value, "http://"), "/") // It says where to listen, and may be no place to call.
				}
				return nil
			})
			break
		}
	}
	return addr, err
}

func namesPath(flag *pflag.Flag) bool {
	_, file := flag.Annotations[cobra.BashCompFilenameExt]
	_, folder := flag.Annotations[cobra.BashCompSubdirsInDir]
	return file || folder
}

// resolve returns what path means in a file in the given folder.
func resolve(path, folder string) string {
	if rest, ok := strings.CutPrefix(filepath.ToSlash(path), "~/"); ok {
		if home, err := os.UserHomeDir(); err == nil {
			return filepath.Join(home, rest)
		}
	}
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(folder, path)
}

// exists reports whether there may be a file at path, even one that cannot be read just now. There is none in a
// home that is closed to this user, as root's is under sudo.
func exists(path string) bool {
	absent := func(_ fs.FileInfo, err error) bool {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
	}
	folder := filepath.Dir(path)
	brokenLink := absent(os.Stat(folder)) && !absent(os.Lstat(folder))
	return brokenLink || !absent(os.Lstat(path))
}

// defaultConfig returns where this system keeps a user's settings, or "" if it has no such place.
func defaultConfig() string {
	base, err := os.UserConfigDir()
	if err != nil && runtime.GOOS != "windows" {
		// The XDG specification says to ignore a relative path. But a file where it points from the home, with or
		// without a tilde that no shell has expanded, is meant to be read.
		base, err = os.UserHomeDir()
		meant := resolve(os.Getenv("XDG_CONFIG_HOME"), base)
		base = filepath.Join(base, ".config")
		if exists(filepath.Join(meant, "lanternway", "config.toml")) {
			base = meant
		}
	}
	if err != nil {
		return ""
	}
	return filepath.Join(base, "lanternway", "config.toml")
}

// defaultData is the same for a user's data.
func defaultData() string {
	var base string
	var err error
	switch runtime.GOOS {
	case "windows":
		// This is LocalAppData. An identity must not roam to the user's other machines.
		base, err = os.UserCacheDir()
	case "darwin":
		base, err = os.UserConfigDir()
	default:
		if base = os.Getenv("XDG_DATA_HOME"); !filepath.IsAbs(base) {
			base, err = os.UserHomeDir()
			base = filepath.Join(base, ".local", "share")
		}
	}
	if err != nil {
		return ""
	}
	return filepath.Join(base, "lanternway")
}
