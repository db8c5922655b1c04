package host

import (
	"bufio"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/hugepage"
)

// hugeHeap is how much of the heap may have huge pages. Go fills the lowest addresses first, so that is its busiest part.
const hugeHeap = 512 << 20

// PreferHugePages asks the system to map the program and its heap in pages of 2 MB. A node wakes for a fraction of a
// millisecond, runs through much code and data once, and would miss the TLB for each small page. It belongs at the start of a
// process. Only speed depends on it (journal/huge-pages.md).
func PreferHugePages() {
	// The collections below have next to nothing to do. On many processors each would start as many threads, which wait for each other.
	if procs := runtime.GOMAXPROCS(1); os.Getenv("GOMAXPROCS") == "" {
		defer runtime.SetDefaultGOMAXPROCS()
	} else {
		defer runtime.GOMAXPROCS(procs)
	}
	adviseHeap()
	debug.FreeOSMemory()
	go collapseProgram() // which may have to read it from the disk
}

// adviseHeap gets the treatment that systems with transparent huge pages set to "always" give every heap. Go tells nobody its
// addresses, so this allocates them once, without touching them. The advice outlasts the allocation.
func adviseHeap() {
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); string(mode) == "2\n" { // which counts untouched addresses as memory
		return
	}
	var addresses unix.Rlimit // ulimit -v counts them too
	if unix.Getrlimit(unix.RLIMIT_AS, &addresses) != nil || addresses.Cur != unix.RLIM_INFINITY {
		return
	}
	// If any page of it has been used before, make would clear it all, which takes seconds on a busy machine. A Builder clears none.
	var room strings.Builder
	below := int(readHeap().held)
	room.Grow(int(min(hugeHeap, UsableMemory()/16)))
	room.WriteByte(0) // an empty string need not have an address
	pages := unsafe.Slice(unsafe.StringData(room.String()), room.Cap())
	if unix.Madvise(pages, unix.MADV_HUGEPAGE) != nil {
		return
	}
	start := uintptr(unsafe.Pointer(&pages[0])) // which is no pointer, or the allocation would stay
	skipped := int(-start % hugepage.Bytes)
	advised.Store(&front{below: below + skipped, length: len(pages) - skipped, provide: func(from, to int) {
		for ; from < to; from += hugepage.Bytes { // one at a time, since the call holds up the process's calls of mmap
			populate(start+uintptr(skipped+from), uintptr(min(to-from, hugepage.Bytes)))
		}
	}})
}

// populate is as if each page were written, with what it holds already (madvise(2); from Linux 5.14 on). It gives up its processor
// at once, where Go would take that from a system call only after up to 10 ms.
//
//go:nosplit
//go:norace
func populate(start, length uintptr) {
	enterSystemCall()
	_, _, _ = syscall.RawSyscall(unix.SYS_MADVISE, start, length, unix.MADV_POPULATE_WRITE)
	exitSystemCall()
}

// collapseProgram changes the system's cache of the file, so all processes of one program share the same huge pages.
func collapseProgram() {
	maps, err := os.Open("/proc/self/maps")
	if err != nil {
		return
	}
	defer maps.Close()
	code, found := reflect.ValueOf(collapseProgram).Pointer(), false
	for lines := bufio.NewScanner(maps); lines.Scan(); {
		var start, end uintptr
		var access string
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x %s", &start, &end, &access); err != nil || (found && strings.Contains(access, "w")) {
			return
		}
		if found = end > code; found { // the code, and the constants that follow it
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
