// Package hugepage maps memory outside Go's heap, one huge page of Linux at a time.
package hugepage

// Bytes is the size of a page.
const Bytes = 2 << 20
