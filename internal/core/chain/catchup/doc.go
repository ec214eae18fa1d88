// Package catchup gets the blocks that the node lacks, and says whether it has caught up.
package catchup
