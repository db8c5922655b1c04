// Package loan lets Harborline's own applications read a value without a copy. Authors cannot, since a change to those bytes would
// bypass the chain's record of the call.
package loan

// Value is Get of an *app.View, and is set by that package. The bytes must not be changed, nor kept past the call.
var Value func(view any, key string) []byte
