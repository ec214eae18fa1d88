package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/internal/proto/tomlfile"
	"github.com/larkcast/larkcast/internal/service/callback"
)

// Folder is the flags that every command takes.
type Folder struct {
	Data   string `env:"LARKCAST_DATA" toml:"data" type:"path" placeholder:"DIR" help:"The node's data folder (required)."`
	Config string `env:"LARKCAST_CONFIG" toml:"-" placeholder:"FILE" help:"A TOML file with the flags of the node command, written like up_mbit. Flags and the environment override it."`
}

// BeforeResolve lets the config file, if one is named, supply what flags and the environment do not.
func (*Folder) BeforeResolve(ctx *kong.Context) error {
	flags := ctx.Flags()
	path, _ := ctx.FlagValue(flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "config" })]).(string)
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("config file: %w", err)
	}
	settings, err := parseConfig(text, filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return settings[flag.Name], nil
	}))
	return nil
}

// AfterApply requires a data folder from one of the three sources.
func (f *Folder) AfterApply() error {
	if f.Data == "" {
		return errors.New("no data folder: pass --data DIR, set LARKCAST_DATA, or put data in the config file")
	}
	return nil
}

// unreadVariables returns the environment variables that look like settings and are none. They are not
// refused, because Kubernetes sets such as LARKCAST_PORT for a service of that name.
func unreadVariables(flags []*kong.Flag) (names []string) {
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		read := slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return slices.Contains(flag.Envs, name) })
		if strings.HasPrefix(name, "LARKCAST_") && !read {
			names = append(names, name)
		}
	}
	return names
}

// parseConfig returns a config file's values by flag name. Relative paths in it start at dir.
func parseConfig(text []byte, dir string) (map[string]any, error) {
	if len(text) == 0 {
		return nil, errors.New("it is empty, as after a write that failed: restore it, or leave out --config")
	}
	var values map[string]any
	if err := tomlfile.Decode(text, new(nodeCommand)); err != nil { // which judges the keys and their types
		return nil, err
	}
	if err := tomlfile.Decode(text, &values); err != nil {
		return nil, err
	}
	settings := map[string]any{}
	for key, value := range values {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		list, isList := value.([]any)
		// Other empty lists say what they mean. With no sentries a validator would join the open network.
		if value == "" || name == "sentries" && isList && len(list) == 0 {
			return nil, fmt.Errorf("%s is empty: give it a value, or remove the line", key)
		}
		switch path, _ := value.(string); name {
		case "data", "network", "guards":
			if !filepath.IsAbs(path) && !strings.HasPrefix(path, "~/") {
				value = filepath.Join(dir, path)
			}
		case "judge-blocks", "judge-votes", "judge-topics", "signer", "serve":
			if socket, ok := strings.CutPrefix(path, callback.UnixPrefix); ok && socket != "" && !filepath.IsAbs(socket) {
				value = callback.UnixPrefix + filepath.Join(dir, socket)
			}
		}
		settings[name] = value
	}
	return settings, nil
}
