//go:build ignore

// Keys prints as many random public keys as its argument says. Python takes minutes for a million.
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

func main() {
	count, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	out := bufio.NewWriter(os.Stdout)
	for count > 0 {
		var key ident.Key
		if rand.Read(key[:]); network.CheckKey(key) == nil {
			fmt.Fprintln(out, key)
			count--
		}
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}
