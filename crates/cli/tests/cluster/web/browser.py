"""Uses the dashboard as a person would, while its cluster loses a store, its majority, and then everything."""

import json
import os
import re
import signal
import subprocess
import sys
import time

from selenium import webdriver
from selenium.common.exceptions import NoSuchElementException, StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

LINK, FOLDER, MARKUP = (os.environ[name] for name in ("LINK", "FOLDER", "MARKUP"))
ORIGIN = LINK.split("/sign-in")[0]


def find(selector):
    return browser.find_elements(By.CSS_SELECTOR, selector)


def text(selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def eventually(what, holds):
    deadline = time.monotonic() + 120
    while True:
        try:
            if holds():
                return
        except (NoSuchElementException, StaleElementReferenceException):
            pass
        assert time.monotonic() < deadline, f"gave up waiting for {what} in:\n{text('body')}"
        time.sleep(0.1)


def expect(selector, pattern):
    eventually(f"{pattern} in {selector}", lambda: re.search(pattern, text(selector), re.DOTALL))


def click(selector, words=""):
    def attempt():
        found = [element for element in find(selector) if words in element.text]
        return found and not found[0].click()

    eventually(f"{words} in {selector}", attempt)


def run(query):
    find("textarea")[0].clear()
    find("textarea")[0].send_keys(query, Keys.CONTROL, Keys.ENTER)


def photograph(name):
    if "SCREENSHOTS" in os.environ:
        browser.save_screenshot(f"{os.environ['SCREENSHOTS']}/{name}.png")


def kill(is_own):
    """The store that serves the page, or another that is still running. Returns its name."""
    store = next(node for node in stores if (node["http"] == ORIGIN) == is_own)
    stores.remove(store)
    os.kill(store["pid"], signal.SIGKILL)
    return store["name"]


def tablestack(*words, input=""):
    command = [os.environ["TABLESTACK"], "--cluster", f"{FOLDER}/access.toml", "--json", *words]
    return subprocess.check_output(command, input=input, text=True)


def submit(job, tasks, **outcome):
    """Returns once the job's report has that outcome."""
    tablestack("submit", "-", f"--name={job}", input="\n".join(map(json.dumps, tasks)))
    await_report(job, **outcome)


def await_report(job, **outcome):
    eventually(outcome, lambda: outcome.items() <= json.loads(tablestack("job", "show", job)).items())


def sign_in(health):
    browser.get(ORIGIN)
    expect("#notice", "^Sign in with the link")
    assert "Loading" not in text("body")
    browser.get("about:blank")
    browser.get_log("browser")
    browser.get(LINK)
    expect("#health", health)
    assert browser.current_url == ORIGIN + "/" and browser.get_cookies() == []


def read_every_panel():
    for chart in ("#tasks", "#messages"):
        expect(f"{chart} .headline strong", "^[1-9]")
    expect("#slots .headline", r"[1-9]\d*% of 16")
    expect("#jobs", r"steady.*running.*/ 20,001.*\d+ s left.*broken.*failed.*1 failed.*took")
    expect("#workers", "2 active")
    expect("#partitions", r"on 3 stores.*store-1.*leads.*0 map.*store-\d.*lag \d")
    expect("#failures", "broken / align.*exit code 3.*no such reference.*so far so good")
    expect("#events", "job ended")
    click("#span button", "1 min")
    for panel in find("section:not(#console)"):
        name = "#" + panel.get_attribute("id")
        click(f"{name} .show-query")
        expect(f"{name} .source pre", "^select .*from ")
        click(f"{name} .source button")
        # Until its answer has come, the console still shows the one before.
        expect("#console .run", "Run")
        expect("#console .note", r"^[1-9]\d* rows? in")
        assert not find("#console .problem"), text("#console")
        click(f"{name} .show-query")
    photograph("healthy")


def browse_files():
    click("#files .line", "out")
    expect("#files", "00000.*1.5 kB.*Next page")
    click("#files button", "Next page")
    click("#files .line", "00250")
    expect("#files", "1,500 bytes.*Job quick.*Task 250")
    click("#files .crumbs button", "root")
    click("#files .line", MARKUP)
    expect("#files", "file.*5 B")


def use_the_console():
    run("select job, 6 * 7 as answer, null as nothing from jobs where state = 'failed'")
    expect("#console .result", "job answer nothing\nbroken 42 null")
    run("select nonsense from tasks")
    expect("#console .problem", "nonsense")
    run("call cancel_job('steady')")
    expect("#console .problem", "observer")
    run("select sum(value % 7) from generate_series(1, 9000000000000000)")
    click("#console .run", "Stop")
    expect("#console .note", "stopped")


def check_that_it_is_self_contained():
    assert browser.get_log("browser") == [] and not re.search(r"\[object|undefined|NaN", text("body"))
    fetched = browser.execute_script("return performance.getEntriesByType('resource').map(it => it.name)")
    assert fetched and all(name.startswith(ORIGIN + "/") for name in fetched), fetched
    assert len(find("img")) == 1


def watch_it_fail_and_recover():
    dead = kill(is_own=False)
    expect("#health", "degraded")
    expect("#partitions .chips", f"{dead}\ndown")
    eventually("fresh panels", lambda: not find(".stale"))
    photograph("degraded")
    kill(is_own=False)
    expect("#notice", "Partitions 0, 1, 2.* have no majority")
    eventually("stale jobs beside a fresh map", lambda: find("#jobs.stale") and not find("#partitions.stale"))
    expect("#jobs", "stale.*steady")
    expect("#freshness", r"last answered \d+ s ago")
    photograph("partitions-down")
    kill(is_own=True)
    expect("#health", "no answer")
    eventually("a stale map", lambda: find("#partitions.stale"))
    photograph("unreachable")
    subprocess.run([os.environ["TABLESTACK"], "up", "--dir", FOLDER], check=True)
    expect("#health", "healthy")
    assert not find(".stale") and not text("#notice")


def use_everything():
    read_every_panel()
    browse_files()
    use_the_console()
    check_that_it_is_self_contained()
    watch_it_fail_and_recover()


def read_an_estimate():
    expect("#jobs", r"trickle\s+running\s+\d+ / about 50,000\s+about [^\n]+ left")


def see_a_worker_set_aside():
    expect("#workers", "1 set aside")
    assert len(find("#workers .cells .set-aside")) == 1
    expect("#events", "worker set aside.*cannot make a folder")
    expect("#failures", "No task has failed")
    expect("#health", "healthy")


def replace_a_job_while_the_page_is_hidden():
    def run_on_after_one_failure(id):
        tasks = [{"id": id, "sim": {"reads": ["/missing"]}}, {"id": "long", "sim": {"sleep_ms": 3_600_000}}]
        tablestack("submit", "-", "--name=job", input="\n".join(map(json.dumps, tasks)))
        eventually("the failure", lambda: json.loads(tablestack("job", "show", "job"))["failed"] == 1)

    run_on_after_one_failure("old")
    expect("#failures", "job / old")
    browser.execute_script("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
    tablestack("job", "cancel", "job")
    tablestack("job", "rm", "job")
    run_on_after_one_failure("new")
    browser.execute_script("delete document.hidden")
    expect("#failures", "job / new")


def retry_a_job_while_the_page_is_hidden():
    def gate(id, **fields):
        script = f"until [ -e {FOLDER}/{id}-may-end ]; do sleep 0.1; done"
        return {"id": id, "exec": {"argv": ["sh", "-c", script]}, **fields}

    first, second = ({"id": id, "sim": {"reads": [f"/{id}"]}} for id in ("first", "second"))
    submit("job", [first, gate("early"), {**second, "after": ["first"]}, gate("late", after=["first"])], failed=1)
    expect("#failures", "job / first")
    browser.execute_script("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
    open(f"{FOLDER}/early-may-end", "w").close()
    await_report("job", state="failed")
    tablestack("fs", "put", "-", "/first")
    tablestack("job", "retry", "job")
    await_report("job", state="running", done=2, failed=1)
    browser.execute_script("delete document.hidden")
    expect("#failures", "job / second")


def find_the_cancelled_task():
    submit("two", [{"id": "part/1", "sim": {}}, {"id": "part/4711", "sim": {"sleep_ms": 3_600_000}}], done=1)
    tablestack("task", "cancel", "two", "part/4711")
    await_report("two", state="failed")
    browser.get(f"{ORIGIN}/job#name=two")
    expect("#failures", r"1 task\s+part/#\s+cancelled.*part/4711")


def count_the_failures_of_jobs_that_are_not_listed():
    failure = [{"id": "task", "sim": {"reads": ["/missing"]}}]
    for number in range(4):
        submit(f"failed-{number}", failure, state="failed")
    expect("#failures", "4 tasks in 4 jobs")
    tablestack("job", "rm", "failed-0")
    expect("#failures", "3 tasks in 3 jobs")
    for number in range(50):
        submit(f"done-{number}", [{"id": "task", "sim": {}}])
    submit("latest", failure, state="failed")
    expect("#failures", "4 tasks in 4 jobs.*latest / task.*failed-3 / task")


def wait_after_a_slow_read_of_failures():
    browser.execute_script("""
        const [fetch, now] = [window.fetch, performance.now.bind(performance)];
        window.skipped = 0;
        performance.now = () => now() + window.skipped;
        window.fetch = (address, request) => {
            if (request.body.includes("from tasks")) window.skipped += 3600_000;
            return fetch(address, request);
        };""")
    failure = [{"id": "task", "sim": {"reads": ["/missing"]}}]
    submit("old", failure, state="failed")
    expect("#failures", "old / task")
    submit("new", failure, state="failed")
    eventually("stale failures beside fresh jobs", lambda: find("#failures.stale") and not find("#jobs.stale"))
    browser.execute_script("window.skipped += 24 * 3600_000")
    expect("#failures", "new / task")
    eventually("fresh failures", lambda: not find("#failures.stale"))


def see_a_misfit():
    submit("train", [{"id": MARKUP, "labels": ["fast"], "sim": {}}], state="running")
    expect("#notice", re.escape(f"Task {MARKUP} of job train") + ".*the label fast, which no worker has")
    photograph("misfit")
    tablestack("job", "cancel", "train")
    expect("#health", "healthy")


def read_a_jobs_page():
    click("#jobs a", MARKUP)
    expect("#name", re.escape(f"{MARKUP} & #+%"))
    expect("#progress", r"4\s+of 11 done, 5 failed")
    expect("#notice", "the label fast, which no worker has")
    expect("#steps", r"s#/align\s+4 / 4 [\d.]+ m?s [\d.]+ m?s [\d.]+ s ")
    expect("#steps", r"s#/call\s+0 / 3, 3 failed")
    expect("#memory", r"s#/align 4 200 MB 1\d\d MB 1\d\d MB\s+[56]\d%")
    expect("#waits", "1 task for other tasks.*task explain .* report")
    expect("#waits", "1 task for a worker that fits")
    expect("#failures", "3 tasks.s#/call.*Task s0/call had.*no such reference.*2 tasks.read#.*/…")
    photograph("job")
    click("#failures .line", "read#")
    expect("#failures .details", "Task read0 had.*/missing/0")
    click("#steps .show-query")
    click("#steps .source button")
    expect("#console .result", "s#/align 4 4")
    check_that_it_is_self_contained()
    browser.get(f"{ORIGIN}/job#name=other")
    expect("#notice", "There is no job named other")


def sql(query):
    return tablestack("sql", query)


def see_a_store_stay_dead():
    dead = kill(is_own=False)
    eventually("the store to be excused", lambda: "yes" in sql("select 'yes' from partitions having max(voters) = 2"))
    browser.refresh()
    expect("#partitions .chips", f"{dead}\ndown")
    expect("#freshness", "live")
    expect("#jobs", "No jobs yet")
    assert text("#health") == "degraded" and not find(".tile.well")


def see_holders_and_workers_go():
    submit("job", [{"id": "long", "sim": {"sleep_ms": 3_600_000}}], state="running")
    for node in nodes:
        if node["role"] == "worker":
            os.kill(node["pid"], signal.SIGKILL)
    expect("#health", "no workers")
    holder = next(node for node in nodes if node["role"] == "holder")
    os.kill(holder["pid"], signal.SIGKILL)
    expect("#notice", f"Holder {holder['name']} has stopped answering")


def see_a_jobs_page_freeze():
    submit("job", [{"id": "long", "sim": {"sleep_ms": 3_600_000}}], state="running")
    click("#jobs a", "job")
    expect("#steps", "long")
    own = next(node for node in stores if node["http"] == ORIGIN)
    os.kill(own["pid"], signal.SIGSTOP)
    try:
        eventually("eight stale panels", lambda: len(find("section.stale")) == 8)
        expect("#notice", "slow to answer")
    finally:
        os.kill(own["pid"], signal.SIGCONT)
    eventually("fresh panels", lambda: not find("section.stale"))


def wait_after_a_slow_read_of_tasks():
    script = f"until [ -e {FOLDER}/may-fail ]; do sleep 0.1; done; exit 3"
    tasks = [{"id": "bad", "exec": {"argv": ["sh", "-c", script]}}, {"id": "long", "sim": {"sleep_ms": 3_600_000}}]
    submit("job", tasks, state="running")
    browser.get(f"{ORIGIN}/job#name=job")
    expect("#failures", "No task has failed")
    browser.execute_script("""
        const [fetch, now] = [window.fetch, performance.now.bind(performance)];
        window.skipped = 0;
        performance.now = () => now() + window.skipped;
        window.fetch = async (address, request) => {
            const response = await fetch(address, request);
            if (request.body.includes("from tasks")) window.skipped ||= 3600_000;
            return response;
        };""")
    eventually("a slow read", lambda: browser.execute_script("return window.skipped"))
    open(f"{FOLDER}/may-fail", "w").close()
    expect("#progress", "1 failed")
    eventually("seven stale panels", lambda: len(find("section.stale")) == 7 and not find("#progress.stale"))
    assert "No task has failed" in text("#failures")
    browser.execute_script("window.skipped += 24 * 3600_000")
    expect("#failures", "exit code 3")
    eventually("fresh panels", lambda: not find("section.stale"))


def come_back_to_a_hidden_page():
    submit("job", [{"id": "long", "sim": {"sleep_ms": 3_600_000}}], state="running")
    for page, live_panels in (("job#name=job", 8), ("", 9)):
        browser.get(f"{ORIGIN}/{page}")
        expect("#failures", "No task has failed")
        browser.execute_script("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
        eventually("stale panels", lambda wanted=live_panels: len(find("section.stale")) == wanted)
        # No answer comes once it is shown again.
        browser.execute_script("""
            window.fetch = () => new Promise(() => {});
            delete document.hidden;
            document.dispatchEvent(new Event("visibilitychange"));
            return new Promise((done) => setInterval(done, 1000));""")
        assert len(find("section.stale")) == live_panels


def read_lists_that_are_cut():
    letters = "abcdefghijklmnopqrstuvwxy"
    submit("bad", [{"id": id, "sim": {"reads": ["/missing"]}} for id in letters], state="failed")
    expect("#failures .note", "25 tasks in 1 job; 20 are listed")
    for number in range(51):
        submit(f"long-{number}", [{"id": "long", "sim": {"sleep_ms": 3_600_000}}])
    expect("#jobs .note", "51 running; 50 of 52 jobs are listed")
    browser.get(f"{ORIGIN}/job#name=bad")
    expect("#failures .note", "20 of 25 kinds")


def read_the_memory_of_unlike_tasks():
    def hold(id, megabytes, limit):
        script = f"import time; held = b'x' * ({megabytes} << 20); time.sleep(1)"
        return {"id": id, "memory_mb": limit, "exec": {"argv": ["python3", "-Sc", script]}}

    silent = {"id": "silent", "exec": {"argv": ["sh", "-c", "echo noise >&2"], "outputs": {"out": "/absent"}}}
    submit("job", [hold("t1", 100, 200), hold("t2", 1, 1500), silent], state="failed", done=2)
    browser.get(f"{ORIGIN}/job#name=job")
    expect("#memory", r"t# 2 1,500 MB .* MB\s+[56]\d%")
    expect("#failures .details", "noise")
    [row] = json.loads(sql("select error from tasks where id = 'silent'"))
    assert row["error"] in text("#failures .details")


def look_into_the_past():
    def shell(id, script, inputs=(), outputs=(), **more):
        files = {"inputs": dict(inputs), "outputs": dict(outputs)}
        return {"id": id, "exec": {"argv": ["sh", "-c", script], **files}, **more}

    tablestack("fs", "put", "-", "/sample", input="bad")
    tasks = [shell(f"align-{n}", f"sleep {8 if n == 3 else 0.2}; cp i o", {"i": "/sample"}, {"o": f"/a/{n}"}) for n in range(12)]
    flaky = "sleep 1; test $TABLESTACK_ATTEMPT = 2 && cp i o"
    tasks.append(shell("sort", flaky, {"i": "/a/3"}, {"o": "/sorted"}, after=["align-3"], retries=1))
    submit("night", tasks, state="done")
    browser.refresh()
    expect("#day", "13 tasks done, 0 failed")
    click("#files .line", "sorted")
    expect("#files .lineage", r"It came from.*1\s+/a/3\s+night · sort\s+2\s+/sample\s+night · align-3.*Nothing is recorded")
    click("#files .lineage .line", "/sample")
    expect("#files .lineage", r"From it came.*/a/0.*2\s+/sorted")
    find("#jobs input")[0].send_keys("it's")
    expect("#jobs", "No job has that")
    find("#jobs input")[0].send_keys(Keys.BACKSPACE * 4, "IGH")
    expect("#health", "healthy")
    worker = next(node for node in nodes if node["role"] == "worker")
    os.kill(worker["pid"], signal.SIGKILL)
    expect("#health", "workers lost")
    expect("#notice", worker["name"])
    photograph("past")
    click("#jobs a", "night")
    expect("#timeline", r"Critical path\s+align-3 worker-\S+\s+sort worker-\S+\s+Stragglers.*align-3.*did not succeed\s+sort")
    expect("#stragglers", r"align-3 worker-\S+ 1 [\d.]+ s")
    expect("#retries", r"sort 1 worker-\S+ .*1")
    photograph("timeline")


def follow_a_long_chain_to_the_files_of_today():
    def copy(id, source, target, **more):
        return {"id": id, "exec": {"argv": ["cp", "i", "o"], "inputs": {"i": source}, "outputs": {"o": target}}, **more}

    tablestack("fs", "put", "-", "/0", input="bad")
    chain = [copy(f"c{n}", f"/{n}", f"/{n + 1}", after=[f"c{n - 1}"] * (n > 0)) for n in range(5)]
    fan = {"argv": ["sh", "-c", "mkdir o; cd o; touch $(seq 230)"], "inputs": {"i": "/5"}, "outputs": {"o/": "/many"}}
    submit("chain", [*chain, {"id": "fan", "after": ["c4"], "exec": fan}], state="done")
    tablestack("fs", "rm", "/1")
    tablestack("fs", "put", "--force", "-", "/2", input="unrelated")
    tablestack("fs", "mv", "/5", "/final")
    tablestack("fs", "put", "--force", "-", "/0", input="good")
    browser.refresh()
    click("#files .line", "0")
    expect("#files .lineage", "Nothing is recorded of this version")
    click("#files button", "Earlier versions")
    expect("#files .line", r"^\d+\s+\d\d/")
    click("#files .line")
    expect("#files .lineage", r"1 to 200 of 235.*replaced: /1.*replaced: /2.*4\s+/4.*5\s+/final")
    photograph("lineage")
    click("#files button", "Next page")
    expect("#files .lineage", r"201 to 235 of 235.*/many/99\s+chain · fan$")
    click("#files .lineage .line", "/many/99")
    click("#files .lineage .line", "replaced: /2")
    expect("#files", r"The version \d+ of /2.*It came from.*/1.*/0.*From it came.*/final")


def count_workers_once_and_read_long_ids():
    ids = [f"call_variants/cohort_2026/NA12811/chr{n}" for n in range(12)]
    submit("job", [{"id": id, "sim": {"sleep_ms": 3000 if id.endswith("chr7") else 10}} for id in ids], state="done")
    for is_last in (False, True):
        with open(f"{FOLDER}/nodes.json") as file:
            os.kill(next(node["pid"] for node in json.load(file) if node["role"] == "worker"), signal.SIGKILL)
        expect("#workers .note", "^1 lost$")
        if not is_last:
            tablestack("up", "--dir", FOLDER)
            expect("#workers .note", "^1 active$")
    click("#jobs a", "job")
    expect("#stragglers", "chr7")
    for width in (1440, 420):
        browser.set_window_size(width, 1700)
        overflow = "const it = document.querySelector('#stragglers .body'); return it.scrollWidth - it.clientWidth"
        eventually("figures in view", lambda overflow=overflow: browser.execute_script(overflow) <= 0)
        photograph(f"stragglers-{width}")


def see_teams_and_a_paused_job():
    tablestack("team", "set", "vision", "--weight=3", "--slots=5", "--directory=/vision", "--bytes=1")
    tablestack("fs", "put", "-", "/vision/file", input="x")
    expect("#teams", r"vision\s+weight 3\s+0 of 5 slots\s+/vision\s+full at 1 B")
    submit("job", [{"id": "long", "sim": {"sleep_ms": 3_600_000}}], state="running")
    tablestack("job", "pause", "job")
    expect("#jobs", r"0 running.*job\s+paused")
    photograph("teams")
    click("#jobs a", "job")
    expect("#state", "paused")


def be_revoked():
    submit("secret", [{"id": "task", "sim": {}}], state="done")
    expect("#jobs", "secret")
    tablestack("credentials", "revoke", "observer")
    expect("#health", "signed out")
    eventually("an empty page", lambda: "secret" not in text("body"))


def paste_its_commands():
    def words(selector):
        expect(selector, "^tablestack ")
        script = f"""tablestack() {{ printf '%s\\0' "$@"; }}; {text(selector)}"""
        return subprocess.check_output(["bash", "-c", script], text=True).split("\0")[:-1]

    task = f"--{MARKUP}  $(echo ran) \\ \x03"
    assert words("#failures .details code") == ["task", "log", "--", "a;echo ran", task]
    click("#files .line", MARKUP)
    assert words("#files .quiet code") == ["fs", "get", f"/{MARKUP};echo ran", "-"]


options = webdriver.ChromeOptions()
for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1700"):
    options.add_argument(flag)
options.add_argument(f"--user-data-dir={FOLDER}/browser")
options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
with open(f"{FOLDER}/nodes.json") as file:
    nodes = json.load(file)
stores = [node for node in nodes if node["role"] == "store"]
with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
    scenario = globals()[sys.argv[1]]
    sign_in("a task fits no worker" if scenario is read_a_jobs_page else "healthy")
    scenario()
