package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
)

// maxMembersJSON holds two full lists of keys, with white space.
const maxMembersJSON = 32 << 20

func (a api) members(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, a.node.Members())
}

// setMembers is strict, because a list that was misspelt or left out would remove every key in it.
func (a api) setMembers(w http.ResponseWriter, r *http.Request) error {
	var members larkcast.Members
	if err := readJSON(r, "list of members", maxMembersJSON, &members); err != nil {
		return err
	}
	if members.Producers == nil || members.Voters == nil {
		return invalid(`send one object with both "producers" and "voters": use [] for none`)
	}
	return noContent(w, a.node.SetMembers(members))
}

func (a api) resetMembers(w http.ResponseWriter, _ *http.Request) error {
	return noContent(w, a.node.ResetMembers())
}
