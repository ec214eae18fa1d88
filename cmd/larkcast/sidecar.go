package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/callback"
	"github.com/larkcast/larkcast/internal/service/daemon"
	"github.com/larkcast/larkcast/internal/service/requests"
)

// judgedTopics is how many topics can have all their requests with the judge at once.
const judgedTopics = 16

// Sidecar is the flags by which a node calls its application.
type Sidecar struct {
	JudgeBlocks   string `env:"LARKCAST_JUDGE_BLOCKS" toml:"judge_blocks" placeholder:"ADDRESS" help:"Ask the application at unix:PATH about each block before it is relayed."`
	JudgeVotes    string `env:"LARKCAST_JUDGE_VOTES" toml:"judge_votes" placeholder:"ADDRESS" help:"Likewise about each vote."`
	JudgeUnsealed bool   `env:"LARKCAST_JUDGE_UNSEALED" toml:"judge_unsealed" help:"Ask the judge of blocks about those that are still being built too, with size 0. Without it, a node with that judge gains nothing from a streamed publish."`
	JudgeParallel int    `env:"LARKCAST_JUDGE_PARALLEL" toml:"judge_parallel" placeholder:"N" help:"The most requests at once to each judge: 16 by default, and up to 64."`

	Signer     string         `env:"LARKCAST_SIGNER" toml:"signer" placeholder:"ADDRESS" help:"Have blocks and votes signed by the program at unix:PATH."`
	SignerKeys []larkcast.Key `env:"LARKCAST_SIGNER_KEYS" toml:"signer_keys" placeholder:"KEY" help:"The public keys that the signer holds. Repeatable."`
	SignHints  bool           `env:"LARKCAST_SIGN_HINTS" toml:"sign_hints" help:"Have the signer sign hints, lists of spans and parity too. Without it, its keys gain nothing from --stream or --spans."`
	Guards     string         `env:"LARKCAST_GUARDS" toml:"guards" type:"path" placeholder:"DIR" help:"The folder in which create-guard has made a record for each of those keys."`

	Services []string `env:"LARKCAST_SERVICES" toml:"services" placeholder:"NAME" help:"Offer these services to other nodes. Repeatable."`
	Serve    string   `env:"LARKCAST_SERVE" toml:"serve" placeholder:"ADDRESS" help:"Have their requests answered by the program at unix:PATH."`

	Topics      []string `env:"LARKCAST_TOPICS" toml:"topics" placeholder:"NAME" help:"Subscribe to these topics, besides those of the command topic subscribe. Repeatable."`
	JudgeTopics string   `env:"LARKCAST_JUDGE_TOPICS" toml:"judge_topics" placeholder:"ADDRESS" help:"Ask the application at unix:PATH about each message of any topic before it is passed on."`

	TrustLocalUsers bool `env:"LARKCAST_TRUST_LOCAL_USERS" toml:"trust_local_users" help:"Take a loopback IP:PORT for those addresses too. Any user of this machine can then have the signer sign, or pose as your program."`
}

// configure gives a node its judges, signers, services and topics, and returns the most connections that they open.
func (s *Sidecar) configure(d *daemon.Config) (connections int, err error) {
	c := &d.Node
	c.Judges.Parallel = cmp.Or(s.JudgeParallel, larkcast.DefaultJudgeParallel)
	c.Judges.Unsealed, c.SignHints = s.JudgeUnsealed, s.SignHints
	at := func(setting, address string, most int) *callback.Application {
		if address == "" || err != nil {
			return nil
		}
		application, wrong := callback.At(address, most)
		if wrong == nil && !s.TrustLocalUsers && !strings.HasPrefix(address, callback.UnixPrefix) {
			wrong = fmt.Errorf("any user of this machine can call %s, or listen there: give unix:PATH, or set trust_local_users", address)
		}
		if wrong != nil {
			err = fmt.Errorf("%s: %w", setting, wrong)
			return nil
		}
		connections += most
		return application
	}
	if judge := at("judge_blocks", s.JudgeBlocks, c.Judges.Parallel); judge != nil {
		c.Judges.Blocks = judge.JudgeBlocks
	}
	if judge := at("judge_votes", s.JudgeVotes, c.Judges.Parallel); judge != nil {
		c.Judges.Votes = judge.JudgeVotes
	}
	d.Topics = s.Topics
	if judge := at("judge_topics", s.JudgeTopics, judgedTopics*c.Judges.Parallel); judge != nil {
		d.TopicConfig = func(topic string) larkcast.TopicConfig { return larkcast.TopicConfig{Judge: judge.TopicJudge(topic)} }
	}
	if (s.Serve != "") != (len(s.Services) > 0) {
		return 0, errors.New("services and serve go together: give both, or neither")
	}
	d.Services, d.Server = s.Services, at("serve", s.Serve, requests.AtOnce)
	if signs := s.Signer != ""; signs != (len(s.SignerKeys) > 0) || signs != (s.Guards != "") {
		return 0, errors.New("signer, signer_keys and guards go together: give all three, or none")
	}
	if signer := at("signer", s.Signer, callback.SignerCalls*len(s.SignerKeys)); signer != nil {
		err = s.addSigners(c, signer)
	}
	return connections, err
}

func (s *Sidecar) addSigners(c *larkcast.Config, signer *callback.Application) error {
	for _, key := range s.SignerKeys {
		guard, err := larkcast.OpenGuard(guardPath(s.Guards, key), signer.Signer(key))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: if the key has never had one, run larkcast create-guard %s %s", err, s.Guards, key)
		} else if err != nil {
			return err
		}
		c.Signers = append(c.Signers, guard)
	}
	return nil
}

func guardPath(dir string, key larkcast.Key) string {
	return filepath.Join(dir, key.String()+".signed")
}

// createGuardCommand is no part of init, which scripts run at each start: it would replace a lost record with an empty one.
type createGuardCommand struct {
	Dir string       `arg:"" type:"path" help:"The folder of the records, outside any data folder."`
	Key larkcast.Key `arg:"" help:"The signer's public key."`
}

func (c *createGuardCommand) Run() error {
	if err := network.CheckKey(c.Key); err != nil {
		return fmt.Errorf("the key: %w", err)
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	_, err := larkcast.CreateGuard(guardPath(c.Dir, c.Key), new(callback.Application).Signer(c.Key)) // which signs nothing
	return err
}
