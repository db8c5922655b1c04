package message

import "bytes"

// nextToken splits off the first token of JSON: a string, a number, a literal or one of {}[],: and skips the space
// before it. The token is empty at the end. It does not validate, and json.Decoder would allocate for each token.
func nextToken(text []byte) (token, rest []byte) {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	if len(text) == 0 {
		return nil, nil
	}
	end := 1
	switch text[0] {
	case '{', '}', '[', ']', ',', ':':
	case '"':
		for end < len(text) && text[end] != '"' {
			if text[end] == '\\' {
				end++
			}
			end++
		}
		end = min(end+1, len(text))
	default:
		for end < len(text) && text[end] > ' ' && bytes.IndexByte([]byte(`{}[],:"`), text[end]) < 0 {
			end++
		}
	}
	return text[:end], text[end:]
}

// shape is how many items a message has, counting every element, field of an object and inner message, and how
// deeply they nest.
type shape struct{ items, depth int }

func shapeOfJSON(text []byte) (s shape) {
	depth := 0
	for token, rest := nextToken(text); len(token) > 0; token, rest = nextToken(rest) {
		switch token[0] {
		case '{', '[':
			depth++
			s.items, s.depth = s.items+1, max(s.depth, depth)
		case '}', ']':
			depth = max(depth-1, 0)
		case ',':
			s.items++
		}
	}
	return s
}
