// Package push holds the tests of how blocks are pushed. They run whole nodes in the simulator, with
// the mechanisms that would hide a fault turned off. The costliest run only with -long.
package push
