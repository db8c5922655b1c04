package executor

var OwnerOf = ownerOf
