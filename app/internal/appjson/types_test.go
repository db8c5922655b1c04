package appjson

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strings"
	"time"
)

// The types here have every feature that an application's may.
type (
	Part struct {
		Small int8   `json:"small"`
		Byte  uint8  `json:"byte,omitempty"`
		Text  string `json:"text"`
		Tie   int
	}
	Extra struct {
		Deep  uint16 `json:"deep"`
		Small bool   `json:"small"` // ties with Part's
		Tie   int    `json:"Tie"`   // beats Part's
		Flag  int    `json:"flag"`  // loses to everything's
		*Extra
		Left
		Right
	}
	Left   struct{ Middle }
	Right  struct{ Middle }
	Middle struct {
		Twice int
		Bottom
	}
	Bottom  struct{ Once int }
	private struct{ Seen int }
	unset   struct{ Unset int }
	word    string // reads and writes itself as text
	letter  uint8  // the same, by its address
	raw     struct{ data string }
	nested  struct{ Part }
	even    int

	everything struct {
		Part
		*Extra
		private
		*unset
		Amount   uint64                     `json:"amount"`
		AMOUNT   uint32                     `json:",omitempty"`
		Kelvin   int                        `json:"ké,omitzero"`
		Void     int                        `json:"a\\b,omitempty"` //nolint:staticcheck // the name must be ignored
		Dash     int                        `json:"-,omitempty"`    //nolint:staticcheck // the name is a dash
		Hidden   int                        `json:"-"`
		Flag     bool                       `json:"flag,omitempty"`
		Signed   int64                      `json:"<signed>,omitempty"`
		Word     word                       `json:"word,omitempty"`
		Even     even                       `json:"even,omitzero"`
		Raw      raw                        `json:"raw,omitzero"`
		Nested   nested                     `json:"nested,omitzero"`
		Unnamed  struct{ *Bottom }          `json:"unnamed,omitzero"`
		Float    float64                    `json:"float,omitempty"`
		Half     float32                    `json:"half,omitempty"`
		Number   json.Number                `json:"number,omitempty"`
		Message  json.RawMessage            `json:"message,omitempty"`
		Time     time.Time                  `json:"time,omitzero"`
		Big      *big.Int                   `json:"big,omitzero"`
		Bytes    []byte                     `json:"bytes,omitzero"`
		Letters  []letter                   `json:"letters,omitzero"`
		Pair     [2]uint8                   `json:"pair,omitzero"`
		Parts    []Part                     `json:"parts,omitzero"`
		Next     *everything                `json:"next,omitempty"`
		Pointer  **word                     `json:"pointer,omitempty"`
		Any      any                        `json:"any,omitempty"`
		Stringer fmt.Stringer               `json:"stringer,omitempty"`
		Names    map[string]*Part           `json:"names,omitempty"`
		Ints     map[int8][]int             `json:"ints,omitzero"`
		Uints    map[uint16]letter          `json:"uints,omitempty"`
		Words    map[word]bool              `json:"words,omitempty"`
		Times    map[time.Time]int          `json:"times,omitempty"`
		Floats   map[float64]int            `json:"floats,omitempty"`
		Messages map[string]json.RawMessage `json:"messages,omitempty"`
		Channel  chan int                   `json:"channel,omitzero"`

		QInt     int16       `json:"qint,string,omitempty"`
		QUint    *uint64     `json:"quint,string,omitempty"`
		QFloat   float32     `json:"qfloat,string,omitempty"`
		QBool    bool        `json:"qbool,string,omitempty"`
		QText    string      `json:"qtext,string,omitempty"`
		QNumber  json.Number `json:"qnumber,string,omitempty"`
		QWord    *word       `json:"qword,string,omitempty"`
		QEven    even        `json:"qeven,string,omitempty"`
		QPointer *even       `json:"qpointer,string,omitempty"`
		QList    []int       `json:"qlist,string,omitempty"` //nolint:staticcheck // the option must be ignored
	}
)

func (w word) MarshalText() ([]byte, error) { return []byte("<" + w), nil }

func (w *word) UnmarshalText(text []byte) error {
	if *w = word(strings.ToLower(string(text))); *w == "bad" {
		return errors.New("bad word")
	}
	return nil
}

func (l *letter) MarshalText() ([]byte, error) { return []byte{byte(*l)}, nil }

func (r raw) MarshalJSON() ([]byte, error) { return []byte(r.data), nil }

func (r *raw) UnmarshalJSON(data []byte) error {
	r.data += string(data)
	return nil
}

// UnmarshalJSON fails in each way that encoding/json could.
func (n *nested) UnmarshalJSON(data []byte) error {
	switch n.Text = string(data); n.Text {
	case "1":
		return &json.UnmarshalTypeError{Field: "inner", Type: reflect.TypeFor[int]()}
	case "0":
		return &json.UnmarshalTypeError{Type: reflect.TypeFor[int]()}
	case "true":
		return errors.Join(&json.UnmarshalTypeError{Field: "inner", Type: reflect.TypeFor[int]()})
	case "false":
		return &json.SyntaxError{}
	case "[]":
		return errors.New(`json: unknown field "inner"`)
	}
	return nil
}

func (e *even) IsZero() bool { return *e%2 == 0 }

func (e *even) UnmarshalJSON(data []byte) error {
	if *e = even(len(data)); *e == 2 {
		return errors.New("too short")
	}
	return nil
}
