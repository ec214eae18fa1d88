// Package standin lets a large simulation skip the cryptography and encoding that every node would
// otherwise repeat. A run gives the same record with these stand-ins as without.
package standin
