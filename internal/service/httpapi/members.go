package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
)

// maxMembersJSON holds two full lists of keys, with white space.
const maxMembersJSON = 32 << 20

var keyLists = strictjson.Entries(larkcast.MaxMembers, func(k larkcast.Key) bool { return k != larkcast.Key{} }, "to be a key")

var retiredLists = strictjson.Entries(larkcast.MaxMembers, func(r larkcast.Retired) bool { return r.Key != larkcast.Key{} }, "a key")

func (a api) members(w http.ResponseWriter, _ *http.Request) error {
	return a.large.reply(w, membersAnswer, func() (any, error) { return a.node.Members(), nil })
}

func (a api) endsAt(w http.ResponseWriter, r *http.Request) error {
	id, err := parseBlockID(r)
	if err != nil {
		return err
	}
	ends, err := a.node.EndsAt(id)
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string][]larkcast.Retired{"ends": ends})
}

// setMembers is strict, because a list that was misspelt or left out would remove every key in it.
func (a api) setMembers(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(r, "list of members", maxMembersJSON)
	if err != nil {
		return err
	}
	var members larkcast.Members
	if err := parseJSON(body, &members, keyLists, retiredLists); err != nil {
		return err
	}
	if members.Producers == nil || members.Voters == nil {
		return invalid(`send one object with both "producers" and "voters": use [] for none`)
	}
	return noContent(w, a.node.SetMembers(members))
}

func (a api) resetMembers(w http.ResponseWriter, r *http.Request) error {
	if hasBody(r) {
		return invalid("this resets all members, and takes no body: to remove some, PUT the others")
	}
	return noContent(w, a.node.ResetMembers())
}
