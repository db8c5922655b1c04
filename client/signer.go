package client

import "slices"

// SignWith has sign make an account's signature of the ID, for a key that is kept in an agent or a device. Unlike with
// AddSignature, the submission has not left this process, so an error can still say that it was never sent.
func (s *Submission) SignWith(signer PublicKey, sign func(ID) (Signature, error)) error {
	if !slices.Contains(s.Unsigned(), signer) {
		return newError(CodeBadSignature, "no leg lacks this signer's signature")
	}
	signature, err := sign(s.id)
	if err != nil {
		return err
	}
	abroad := s.abroad.Load()
	defer s.abroad.Store(abroad)
	return s.AddSignature(signer, signature)
}
