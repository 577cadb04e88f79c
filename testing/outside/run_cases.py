#!/usr/bin/env python3
"""Runs the cases in cases/, each in a network namespace of its own, and says which are broken.

    cargo xtask outside cases [-j N] [--control] [--logs DIR] [WORD ...]

Run it as root. A WORD picks the rows of cases/LIST that have it as their group or their script.
`--control` leaves each trigger out, in the group `open`.
COPPICE names another program than the release build, and ROGUE one built with cases/rogue.patch.
The exit status is 1 unless every case held. A case that could not run has not held.
"""
import argparse, concurrent.futures, os, pathlib, shutil, signal, subprocess, sys, tempfile, time

HERE = pathlib.Path(__file__).resolve().parent
LIMIT_S = 600
# With a namespace for processes too, whatever a command started ends with it.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]


def failure(command):
    """Why `command` failed, or nothing if it did not."""
    try:
        done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=LIMIT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        return str(error)
    return last_line(done.stdout + done.stderr) or f"status {done.returncode}" if done.returncode else None


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def prepare():
    """An interpreter that has the checker's packages, and what keeps the checker from running here, if anything does."""
    if os.geteuid() != 0:
        return None, "it needs root"
    if why := failure([*APART, "true"]):
        return None, f"it needs namespaces, `unshare` and `ip`: {why}"
    venv, packages = pathlib.Path("target/outside-python").resolve(), HERE / "requirements.txt"
    installed = venv / packages.name
    if not installed.exists() or installed.read_text() != packages.read_text():
        if why := failure([sys.executable, "-m", "venv", "--clear", venv]) or failure([venv / "bin/pip", "install", "-q", "-r", packages]):
            return None, f"it needs the Python packages in requirements.txt: {why}"
        installed.write_text(packages.read_text())
    return venv / "bin/python", None


def rows(words):
    lines = (line.split("#")[0].split() for line in (HERE / "cases/LIST").read_text().splitlines())
    return [row[1:] for row in lines if row and (not words or {row[0], row[1]} & set(words))]


def run(interpreter, log, script, *arguments):
    """The verdict on one case, and the reason for it."""
    path = HERE / f"cases/{script}.py"
    if "assert ROGUE" in path.read_text() and not os.environ.get("ROGUE"):
        return "NOT RUN", "it needs an altered node: see cases/rogue.patch"
    with tempfile.TemporaryDirectory(prefix="case", ignore_cleanup_errors=True) as scratch, log.open("w") as out:
        case = subprocess.Popen([*APART, interpreter, "-B", path, *arguments], stdin=subprocess.DEVNULL,
                                stdout=out, stderr=out, env={**os.environ, "TMPDIR": scratch}, start_new_session=True)
        try:
            case.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            os.killpg(case.pid, signal.SIGKILL)
            case.wait()
            return "NOT RUN", "it ran out of time"
        finally:
            shutil.rmtree(kept := log.with_suffix(""), ignore_errors=True)
            for each in pathlib.Path(scratch).glob("*/*.log") if case.returncode else ():
                kept.mkdir(exist_ok=True)
                shutil.copy(each, kept)
    last = last_line(log.read_text(errors="replace"))
    verdict = "held" if case.returncode == 0 else "BROKEN" if case.returncode == 1 and last.startswith("BROKEN") else "NOT RUN"
    return verdict, last.removeprefix("BROKEN:").removeprefix("held").strip()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("-j", type=int, default=max(1, os.cpu_count() // 8), help="cases at once")
    parser.add_argument("--control", action="store_true", help="give each script the argument `control`")
    parser.add_argument("--logs", type=pathlib.Path, default=pathlib.Path("target/cases"))
    parser.add_argument("words", nargs="*")
    options = parser.parse_args()
    if not (chosen := rows(options.words)):
        print("no case matches")
        return 1
    interpreter, obstacle = prepare()
    if not obstacle:
        options.logs.mkdir(parents=True, exist_ok=True)

    def report(row):
        name, started = "-".join(row), time.time()
        verdict, reason = ("NOT RUN", obstacle) if obstacle else run(interpreter, options.logs / f"{name}.log", *row)
        print(f"{verdict:8}{name} ({time.time() - started:.0f} s) {reason[:300]}\n", end="", flush=True)
        return verdict

    with concurrent.futures.ThreadPoolExecutor(options.j) as pool:
        verdicts = list(pool.map(report, [row + ["control"] * options.control for row in chosen]))
    print(f"of {len(verdicts)} cases: {verdicts.count('held')} held, {verdicts.count('BROKEN')} broken, {verdicts.count('NOT RUN')} not run")
    return verdicts.count("held") < len(verdicts)


if __name__ == "__main__":
    sys.exit(main())
