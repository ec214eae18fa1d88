package main

import (
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/larkcast/larkcast/internal/service/client"
)

type peersCommand struct {
	Folder
	JSON bool `help:"Print the list as JSON."`
}

func (c *peersCommand) Run() error {
	node := client.Unix(c.Data)
	defer node.Close()
	ctx, cancel := patiently(answerPatience)
	defer cancel()
	peers, err := node.Peers(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(peers)
	}
	either := func(when bool, yes, no string) string { return map[bool]string{true: yes, false: no}[when] }
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "KEY\tADDRESS\tROLE\tDIRECTION\tREACHABLE\tROUND TRIP\tUP MBIT\tSCORE\tAGE\tTRANSPORT")
	for _, p := range peers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%.0f\t%.2f\t%v\t%s\n", p.Key, p.Address, p.Role, either(p.Inbound, "in", "out"),
			either(p.Reachable, "yes", "no"), either(p.Silent, "silent", fmt.Sprintf("%.1f ms", 1000*p.RoundTripSeconds)),
			p.UpMbit, p.Score, seconds(p.AgeSeconds), p.Transport)
	}
	return w.Flush()
}
