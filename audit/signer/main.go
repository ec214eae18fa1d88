// Command signer is `larkcast node` with one more signing key, which only the Go API can give a node.
// The audit runs it to put one key on two nodes.
package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"flag"
	"io/fs"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

func main() {
	config := larkcast.Config{Logger: slog.Default()}
	flag.StringVar(&config.DataDir, "data", "", "the data folder")
	flag.StringVar(&config.NetworkFile, "network", "", "the network file")
	flag.StringVar(&config.Listen, "listen", "", "the UDP address")
	flag.BoolVar(&config.NoPortMapping, "no-port-mapping", true, "send the gateway nothing")
	keyFile := flag.String("key", "", "a file with the 32 bytes of the signer's seed")
	record := flag.String("guard", "", "the file of the signer's guard (default: no guard)")
	flag.Parse()
	if err := run(config, *keyFile, *record); err != nil {
		log.Fatal(err)
	}
}

func run(config larkcast.Config, keyFile, record string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	seed, err := os.ReadFile(keyFile)
	if err != nil {
		return err
	}
	var signer crypto.Signer = ed25519.NewKeyFromSeed(seed)
	if record != "" {
		_, err = larkcast.CreateGuard(record, signer)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		signer, err = larkcast.OpenGuard(record, signer)
		if err != nil {
			return err
		}
	}
	config.Signers = []crypto.Signer{signer}
	return daemon.Run(ctx, daemon.Config{Node: config, Processors: daemon.Processors})
}
