package wire

import (
	"fmt"

	"harborline.example/harborline/internal/base/sig"
)

// The log asks no executor's key for its consent, and seats a key only once. So an owner who learned a key that the admins are about
// to seat could list it first. Such keys are therefore drawn from those that no owner may list.

// ReservedKey reports whether only the admins can give a key a seat: whether its text starts with 5ea.
func ReservedKey(key sig.PublicKey) bool { return key[0] == 0x5e && key[1]>>4 == 0xa }

// GenerateNodeKey returns a random key that is a ReservedKey, or one that is not.
func GenerateNodeKey(reserved bool) *sig.Key {
	for {
		if key := sig.GenerateKey(); ReservedKey(key.Public()) == reserved {
			return key
		}
	}
}

// checkUnreserved passes an executor that had its key before such keys were reserved.
func (r *roster) checkUnreserved(chain *Chain) error {
	for i, member := range chain.Executors {
		if ReservedKey(member.Key) && len(r.executorSeats(member.Key)) == 0 {
			return fmt.Errorf("the key of executor %d starts with 5ea, as those of new sequencers, storage nodes and gateways do: "+
				`make another with "harborline chain new-executor"`, i)
		}
	}
	return nil
}
