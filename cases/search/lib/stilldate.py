"""Sets back the date of a stopped node. x86-64 only."""
import ctypes, os, struct
from searchfleet import need


def vdso(pid):
    line = next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line)
    return [int(address, 16) for address in line.split()[0].split("-")]


def set_date_back(pid, seconds):
    """Linux has no namespace for the date, and Go reads it in the vDSO. So a stopped process gets a clock_gettime of its own there."""
    function = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    start, end = vdso(pid)
    entry = start + function - vdso("self")[0]
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz over; sub qword [rsi], seconds; over: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 48812e") + struct.pack("i", seconds) + b"\xc3"
    spare, memory = end - len(code), os.open(f"/proc/{pid}/mem", os.O_RDWR)
    need(not any(there := os.pread(memory, len(code), spare)) or there[:14] == code[:14], "no room in the vDSO")
    os.pwrite(memory, code, spare)
    os.pwrite(memory, b"\xe9" + struct.pack("i", spare - entry - 5), entry)
