package scenario

import (
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/tomlfile"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	maxFileSize = 1 << 20
	maxExtends  = 16
)

//go:embed builtin.toml
var builtin []byte

// Builtin returns the small network that runs when no file is named.
func Builtin() *Scenario {
	s, err := Parse("built-in", builtin)
	if err != nil {
		panic(err) // the file is part of the program
	}
	return s
}

// Load reads and validates a file, and those that it extends.
func Load(path string) (*Scenario, error) {
	var files []*file
	for next := path; ; {
		if len(files) == maxExtends {
			return nil, fmt.Errorf("%s: extends: the files form a circle, or a chain of more than %d", path, maxExtends)
		}
		f, err := readFile(next)
		if err != nil && len(files) > 0 {
			return nil, fmt.Errorf("%s: extends: %w", files[len(files)-1].path, err)
		} else if err != nil {
			return nil, err
		}
		if files = append(files, f); f.extends == "" {
			return merge(files)
		}
		if next = filepath.FromSlash(strings.ReplaceAll(f.extends, `\`, "/")); !filepath.IsAbs(next) {
			next = filepath.Join(filepath.Dir(f.path), next)
		}
	}
}

// Parse validates the text of a scenario that extends no other.
func Parse(name string, text []byte) (*Scenario, error) {
	f, err := newFile(name, text)
	if err != nil {
		return nil, err
	}
	if f.extends != "" {
		return nil, fmt.Errorf("%s: extends: only a file can extend another", name)
	}
	return merge([]*file{f})
}

type file struct{ path, text, extends string }

func readFile(path string) (*file, error) {
	r, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, maxFileSize+1))
	if err := errors.Join(err, r.Close()); err != nil {
		return nil, err
	}
	return newFile(path, text)
}

func newFile(path string, text []byte) (*file, error) {
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("%s: a scenario is at most %d bytes", path, maxFileSize)
	}
	if err := tomlfile.Check(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var head struct {
		Extends string `toml:"extends"`
	}
	if err := toml.Unmarshal(text, &head); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file{path, string(text), head.Extends}, nil
}

// merge lays each file over those after it, which it extends.
func merge(files []*file) (*Scenario, error) {
	path := files[0].path
	s := &Scenario{
		Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)),
		Seed: 1, Drain: Duration{10 * time.Second}, Beta: network.DefaultBeta,
		Blocks:  Blocks{Producers: 1},
		Votes:   Votes{Size: 128, Voters: 1, Groups: wire.GroupCount, Readers: 1},
		Regions: []Region{{Name: "everywhere", Share: 1, RTTMs: []float64{0}}},
	}
	for _, f := range slices.Backward(files) {
		if err := f.applyTo(s); err != nil {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		}
	}
	if err := s.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (f *file) applyTo(s *Scenario) error {
	doc := struct {
		*Scenario
		Extends string           `toml:"extends"`
		Seed    *int64           `toml:"seed"` // the decoder would turn a negative one into a large uint64
		Link    []toml.Primitive `toml:"link"`
		Region  []toml.Primitive `toml:"region"`
		Event   []toml.Primitive `toml:"event"`
	}{Scenario: s}
	meta, err := toml.Decode(f.text, &doc)
	if err != nil {
		return err
	}
	if doc.Seed != nil {
		if *doc.Seed < 0 {
			return fmt.Errorf("seed: must be from 0 up, not %d", *doc.Seed)
		}
		s.Seed = uint64(*doc.Seed)
	}
	if err := errors.Join(
		replaceList(&meta, doc.Link, &s.Links, Link{LossBurst: 1, NATHard: 0.3, Declared: 1, MTU: MaxMTU}),
		replaceList(&meta, doc.Region, &s.Regions, Region{}),
		replaceList(&meta, doc.Event, &s.Events, Event{}),
	); err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %q; scenarios/README.md lists the keys", unknown[0].String())
	}
	for i, entry := range doc.Event {
		if err := checkZeros(&meta, entry, &s.Events[i]); err != nil {
			return fmt.Errorf("event %d: %w", i+1, err)
		}
	}
	return nil
}

// checkZeros refuses the zeros that an Event cannot tell from a key left out, which means the opposite.
func checkZeros(meta *toml.MetaData, entry toml.Primitive, e *Event) error {
	var given struct{ For, Role, Stripes, Blocks any }
	if err := meta.PrimitiveDecode(entry, &given); err != nil {
		return err
	}
	switch {
	case given.For != nil && e.For.Duration == 0:
		return errors.New("for: must be above 0; leave it out for an event that lasts")
	case given.Role != nil && e.Role == "":
		return errors.New("role: is empty; leave it out to pick among the nodes that do not produce")
	case (given.Stripes != nil || given.Blocks != nil) && e.Stripes == 0 && e.Blocks == 0:
		return errors.New("stripes or blocks: must be above 0; leave both out for a node that swallows everything")
	}
	return nil
}

// replaceList decodes each entry over the defaults. A list that the file leaves out is nil.
func replaceList[T any](meta *toml.MetaData, entries []toml.Primitive, list *[]T, defaults T) error {
	if entries == nil {
		return nil
	}
	*list = slices.Repeat([]T{defaults}, len(entries))
	for i, entry := range entries {
		if err := meta.PrimitiveDecode(entry, &(*list)[i]); err != nil {
			return err
		}
	}
	return nil
}
