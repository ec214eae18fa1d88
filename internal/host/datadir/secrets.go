package datadir

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

const (
	// minToken is the length below which a token that an operator chose could be guessed.
	minToken = 16
	// A token that the node made is tokenPrefix, random text, and the checksum of that text.
	tokenPrefix = "lark1_"
)

// Key returns the folder's private key. If there is none it makes the folder and the key.
func Key(dir string) (ed25519.PrivateKey, error) {
	var seed ident.Key // the same size and spelling as a public key
	rand.Read(seed[:])
	text, err := secret(dir, KeyFile, spellSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	err = seed.UnmarshalText([]byte(text))
	digits := strings.TrimPrefix(text, "0x")
	if err == nil && mixesCases(digits) && digits != spellSeed(seed[:]) {
		err = errChecksum
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): restore it from a backup, or remove it and run `larkcast init` to become a new node",
			filepath.Join(dir, KeyFile), err)
	}
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// NodeKey is Key for the node that has locked the folder. It makes no new key where a node has run
// before, and gives a checksum to a key that has none.
func NodeKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, KeyFile)
	if !exists(path) && exists(filepath.Join(dir, NetworkFile)) {
		return nil, fmt.Errorf("%s is missing, though a node has run in this folder: restore it from a backup, "+
			"or run `larkcast init` to become a new node", path)
	}
	key, err := Key(dir)
	if err != nil {
		return nil, err
	}
	// A key that is linked or mounted from elsewhere is left as it is, and works without a checksum.
	info, statErr := os.Lstat(path)
	text, readErr := os.ReadFile(path)
	spelt := spellSeed(key.Seed())
	if statErr == nil && readErr == nil && info.Mode().IsRegular() && line(text) != spelt {
		_ = durable.Replace(path, []byte(spelt+"\n"))
	}
	return key, nil
}

// WriteKey gives a folder a chosen key, unless it has one.
func WriteKey(dir string, key ed25519.PrivateKey) error {
	_, err := secret(dir, KeyFile, spellSeed(key.Seed()))
	return err
}

// spellSeed returns a seed in hex, with a checksum in the case of its letters: the letter at index i is
// a capital if bit i of the seed's hash is set. So the file stays plain hex for every other reader.
// A random seed has about 24 letters, and two in a million changes to it go unnoticed.
func spellSeed(seed []byte) string {
	text, sum := hex.AppendEncode(nil, seed), sha256.Sum256(seed)
	for i, digit := range text {
		if sum[i/8]>>(i%8)&1 == 1 {
			text[i] = byte(unicode.ToUpper(rune(digit)))
		}
	}
	return string(text)
}

// mixesCases tells hex with a checksum from hex that an operator or an earlier release wrote.
func mixesCases(digits string) bool {
	return digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
}

// Token returns the bearer token of the TCP API. If there is none it makes one, and logs that.
func Token(dir string, log *slog.Logger) (string, error) {
	path, random := filepath.Join(dir, TokenFile), rand.Text()
	fresh := tokenPrefix + random + checksum([]byte(random))
	token, err := secret(dir, TokenFile, fresh)
	if err != nil {
		return "", err
	}
	if err := checkToken(token); err != nil {
		return "", fmt.Errorf("%s is damaged (%w): restore it, or remove it to get a new random token", path, err)
	}
	if token == fresh {
		log.Info("there was no API token, so a new one was made", "file", path)
	}
	return token, nil
}

// checkToken accepts a whole token that the node made, and any sound one that an operator chose.
func checkToken(token string) error {
	if len(token) < minToken {
		return fmt.Errorf("it holds fewer than %d characters", minToken)
	}
	if strings.ContainsFunc(token, func(r rune) bool { return r == unicode.ReplacementChar || !unicode.IsPrint(r) }) {
		return errors.New("it is not one line of printable text")
	}
	// The prefix and the checksum each show that the node made the token, so damage to one is found by the other.
	sumAt := len(token) - checksumSize
	summed := token[sumAt:] == checksum([]byte(token[len(tokenPrefix):sumAt]))
	if summed != strings.HasPrefix(token, tokenPrefix) {
		return errChecksum
	}
	return nil
}

// secret returns the line in a file, which it first creates with the line fresh if it is missing.
func secret(dir, name, fresh string) (string, error) {
	path := filepath.Join(dir, name)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := durable.MakeDir(dir); err != nil {
			return "", fmt.Errorf("data folder: %w", err)
		}
		if err := durable.Create(path, []byte(fresh+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
		info, err = os.Stat(path)
	}
	if err != nil {
		return "", err
	}
	if err := keepPrivate(path, info); err != nil {
		return "", err
	}
	text, err := os.ReadFile(path)
	return line(text), err
}

// line returns the text of a file of one line, however an editor saved it.
func line(text []byte) string { return string(bytes.TrimSpace(bytes.TrimPrefix(text, byteOrderMark))) }
