import sys,os,re,json,time,subprocess as S,threading as T,pathlib as P
C=os.path.abspath('target/release/coppice');ST='../shared/scenarios/stress/'
f=P.Path('n');n=int(f.read_text()) if f.exists() else 0;f.write_text(str(n+1))
def sh(c,t=230):
    r=S.run(['timeout',str(t),'bash','-c',c],capture_output=True,text=True);return r.stdout.strip() or r.stderr[-150:]
def stat():
    c=list(map(int,open('/proc/stat').readline().split()[1:]));v=dict(l.split() for l in open('/proc/vmstat'))
    return sum(c[:3]+c[5:7])/100,int(v['pgpgout'])/1e5,int(v['pgpgin'])/1e5
def bench(env,args,trace=False):
    rows,done=[],T.Event()
    def go():
        a=stat()
        while not done.wait(2): b=stat();rows.append("/".join(f"{(y-x)/2:.0f}" for x,y in zip(a,b)));a=b
    T.Thread(target=go).start();o=sh(f"{env} {C} bench --json {args}",120);done.set()
    try: r=json.loads(o.splitlines()[-1]);o=f"{r['jobs_per_s']:.0f}/s p50 {r['ack_ms']['p50']:.0f} p99 {r['ack_ms']['p99']:.0f} cpu {r['coordinator_cpu_us_per_job']:.0f}+{r['load_cpu_us_per_job']:.0f} {r.get('disk_mb_per_s','')}"
    except Exception: o=o[-100:]
    print(env.replace('Y=1',''),args.split()[-1],o," ".join(rows[:9]) if trace else "",flush=True)
def drill(name,text,cores,flags='',env='',t=260):
    P.Path(name+'.toml').write_text(text)
    o=sh(f"{env} STEP=10 MOST_MB=60000 COPPICE={C} taskset -c {cores} python3 {ST}watch.py {name}.toml o{name} {flags}",t)
    try:
        r=json.loads(open(f'o{name}/report.json').read().splitlines()[-1])
        o=f"{o.split()[2]} late {r['late']}/{r['accepted']} steady late {sum(v['late'] for k,v in r['rollups'].items() if k.startswith('steady'))} {list(r['seal_to_final_s'].values())} str {r['stretch_p99']:.2f} ex {r['extra_work']:.3f} slashed {[v['slashed'] for v in r['provers'].values()]} viol {len(r['violations'])} {str(r['violations'][:1])[:130]} {list(r['critical_path_s'].values())}"
    except Exception: o=o[-100:]+sh(f"kill $(cat o{name}/pid); tail -c 150 o{name}/drill.err")
    s=open(f'o{name}/samples.txt').read()
    ev=sh(f"grep -h -E 'whole|in service|term=2' o{name}/n*.log|sort|tail -4|cut -c15-21,34-48|tr '\\n' ';'") if 'pause' in text else ''
    print(name,o,"won"," ".join(re.findall(r'(\d+)/s',s)),"q"," ".join(re.findall(r'(?m)^.*? q([\d.]+)',s)).replace('0.','.'),ev,flush=True)
def par(*js):
    ts=[T.Thread(target=j) for j in js];[t.start() for t in ts];[t.join() for t in ts]
def dur(s,d): return re.sub(r'(?m)^duration = .*',f'duration = "{d}"',s,count=1)
def pause(target): return dur(re.sub(r'(?s)faults = \[.*?\n\]','faults = [{ at = "70s", duration = "10s", kind = "pause", target = "%s" }]'%target,open(ST+'overload.toml').read()),'130s').replace('3m30s','130s')
exec(open('plan.py').read())
