#!/usr/bin/env python3
"""run.py HEADROOM SHAPE... prints one line for each shape.

A shape is stadium, or so many reserves a second at each of three edges that back each other up, with u for untrusted disks and s for
trust_sync. Those run by fleet.sh under TLS, each edge alone on a core, with three steward machines whose logs are in memory.
Syncs, context switches and processor time are the edges' own, for one reserve, retry or release. COUNT=1 counts syncs with perf.
"""
import glob, json, os, re, subprocess as sp, sys, tempfile, time

binary, here = os.path.abspath(sys.argv[1]), os.path.dirname(os.path.abspath(__file__))
cores, seconds, EDGES = sorted(os.sched_getaffinity(0)), int(os.environ.get('SECS', 6)), 3
on = lambda cs: ['taskset', '-c', ','.join(map(str, cs))]

def usage(pids):
    rows = [list(map(int, open(t).read().split())) for p in pids for t in glob.glob(f'/proc/{p}/task/*/schedstat')]
    return time.time(), sum(r[0] for r in rows) / 1e3, sum(r[2] for r in rows)

def edges_in(folder):
    for p in glob.glob('/proc/[0-9]*'):
        try: args = open(p + '/cmdline').read().split('\0')
        except OSError: continue
        if args[1:3] == ['edge', '--dir'] and args[3].startswith(folder): yield int(p[6:])

def latency(figures): return f"p50 {figures['latency']['fleet']['p50_ms']:.2f} p99 {figures['latency']['fleet']['p99_ms']:.2f}{'' if figures['pass'] else ' FAIL'}"

def stadium(d, env):
    sp.run([binary, 'bench', '--scenario', 'stadium', '--dir', d + '/c', '--figures', d + '/run.json', '--report', d + '/r.html'], env=env, capture_output=True)
    f = json.load(open(d + '/run.json'))
    return f"{latency(f)} core {f['node_counters']['median']['cores'] * 100:.1f}%"

def three(shape, d, memory, env):
    rate, disks = re.fullmatch(r'(\d+)([us]?)', shape).groups()
    trust = {'': 'true', 'u': 'false', 's': 'true\\ntrust_sync: true'}[disks]
    script, fleet = open(os.environ.get('FLEET', here + '/../../benchmarks/fleet/fleet.sh')).read(), d + '/fleet.sh'
    assert '--topology | awk' in script
    open(fleet, 'w').write(script.replace('--topology | awk', f'--topology | sed "s/^trust_disk: true/trust_disk: {trust}/" | awk'))
    os.chmod(fleet, 0o755)
    host, parts, rest = os.uname().nodename, [f'e{i}' for i in range(EDGES)], cores[EDGES:]
    open(d + '/hosts', 'w').write(''.join(f'{n} {host}\n' for n in ['judge'] + parts) + f'stewards:\ns {host}\n')
    env.update(HEADROOM=binary, PORT=os.environ.get('PORT', '24000'), JUDGE='--lead 2s', LIMIT='40')
    sp.run([fleet, 'pack', d, 'run', d + '/hosts', 'steady', '--edges', str(EDGES), '--stewards', '3', '--rate', str(int(rate) * EDGES), '--skew', '0',
            '--hold', '1s' if int(rate) > 1000 else '4s', '--duration', f'{seconds}s'], env=env, check=True, capture_output=True)
    ps = [sp.Popen(on([cores[i]]) + [fleet, 'part', n, f'{d}/{n}', 'run'], env=env) for i, n in enumerate(parts)]
    ps.append(sp.Popen(on(rest) + [fleet, 'part', 's', memory + '/s', 'run'], env=dict(env, GOMAXPROCS='2')))
    ps.append(sp.Popen(on(rest) + [fleet, 'judge', d, 'run'], env=env, stdout=sp.DEVNULL))
    log, began = f'{d}/e0/run/bench.log', time.time()
    def wait_for(pattern):
        while not (os.path.exists(log) and re.search(pattern, open(log).read(), re.M)) and time.time() - began < 20: time.sleep(.05)
    try:
        wait_for('start time')
        time.sleep(.2)
        edges = list(edges_in(d))
        for p in edges:  # The generators leave the edges' cores.
            sp.run(['taskset', '-apc', ','.join(map(str, rest)), open(f'/proc/{p}/stat').read().split()[3]], capture_output=True)
        wait_for(r'^ +1 s')
        before, window, syncs = usage(edges), seconds - 2.5, None
        if os.environ.get('COUNT'):
            out = sp.run(on(rest) + ['perf', 'stat', '-x,', '-e', 'syscalls:sys_enter_fdatasync,syscalls:sys_enter_fsync', '-p', ','.join(map(str, edges)), 'sleep', str(window)], capture_output=True, text=True)
            syncs = sum(int(line.split(',')[0]) for line in out.stderr.splitlines())
        else:
            time.sleep(window)
        took, cpu, switches = (b - a for a, b in zip(before, usage(edges)))
    finally:
        for p in ps: p.wait()
    f = json.load(open(d + '/run.json'))
    each_second = f['node_counters']['timings']['answer']['count'] / f['duration_s']
    return f"{latency(f)} us {cpu / took / each_second:.0f} switches {switches / took / each_second:.1f}" + (f" syncs {syncs / window / each_second:.2f}" if syncs else '')

for shape in sys.argv[2:]:
    with tempfile.TemporaryDirectory() as d, tempfile.TemporaryDirectory(dir='/dev/shm') as memory:
        env = dict(os.environ, HEADROOM_RUN_DIR=memory + '/marks')
        try: print(shape, stadium(d, env) if shape == 'stadium' else three(shape, d, memory, env), flush=True)
        except Exception as e: print(shape, 'ERROR', repr(e)[:200], getattr(e, 'stderr', b'')[-200:], flush=True)
