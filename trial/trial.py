import subprocess as sp,os,sys,time,json,glob,shutil,collections
C=sorted(os.sched_getaffinity(0)); small=len(C)<32; N=C if small else C[:28]; L=C if small else C[28:31]
def on(c): return lambda: os.sched_setaffinity(0,c)
def waits(nodes):
    w=collections.Counter()
    for n in nodes:
        for f in glob.glob(f"/proc/{n['pid']}/task/*/schedstat"):
            try: w[n['name'][:3],f]=int(open(f).read().split()[1])
            except OSError: pass
    return w
def mesh(name,B,rates,env={},flags='',nice=0):
    D='/tmp/mesh'; B=B if small else f'target/{B}/spectramesh'
    u=sp.Popen(f"{B} up --dir {D} --seed 1 --guarded --set lab.daily_budget=1000000000 --labs 32 --spectra-per-lab 6000000 --mass-slice {0.003 if small else 0.04} --researchers 3000 --wan global --set lab.index_in_memory=true {flags}".split(),env={**os.environ,**env},preexec_fn=on(N),stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    try:
        while not os.path.exists(D+'/mesh.json'): time.sleep(.2); assert u.poll() is None
        nodes=json.load(open(D+'/mesh.json'))['nodes']
        for n in nodes:
            if nice and n['role']=='lab': os.setpriority(0,n['pid'],nice); os.sched_setscheduler(n['pid'],os.SCHED_BATCH,os.sched_param(0))
        for R in rates:
            p=sp.Popen(f"{B} bench mesh --json --mesh {D} --batches-per-s {R:.0f} --warm-up 4 --seconds 10 --check 0 --no-deposits".split(),preexec_fn=on(L),stdout=sp.PIPE,stderr=sp.DEVNULL,text=True)
            time.sleep(8); a=waits(nodes); t=time.time(); s=[]
            while time.time()<t+6: s.append(int(open('/proc/loadavg').read().split()[3].split('/')[0])-2); time.sleep(.011)
            w=collections.Counter()
            for k,v in (waits(nodes)-a).items(): w[k[0]]+=v/6e9
            r=json.loads(p.communicate()[0].splitlines()[-1]); l=r['counters_per_s']['lab']; q=l['queries_received_total']; s.sort()
            print(f"{name} {R:.0f} g{r['good_share']:.3f} r{r['refused_share']:.2f} {r['p50_ms']}/{r['p99_ms']} b{r['machine_busy'][0]} st{r['machine_stolen'][0]} us",*[f"{r['usage'][k]['cores']/q*1e6:.2f}" for k in('lab','leaf','regional','gateway')],'w',*[f'{w[k]:.1f}' for k in('lab','lea')],'run',*[s[len(s)*x//10] for x in(1,5,9)],f"q/f {q/l['frames_received_total']:.0f}",flush=True)
        return r
    finally: u.terminate(); u.wait(); shutil.rmtree(D)
if small: mesh('x',sys.argv[1],[10],nice=5); sys.exit()
if not os.path.exists('rate'):
    fat=sp.Popen('S=$SECONDS; cargo build -q --release -p spectramesh; echo fat link $((SECONDS-S))',shell=True,executable='bash',preexec_fn=on(C[30:]))
    os.system("grep -m1 'cpu family' /proc/cpuinfo; df -h /tmp | tail -1; cat times")
    r=mesh('base','thin',[280]); R=280*.9/r['machine_busy'][0]; open('rate','w').write(str(R))
    mesh('base','thin',[R]); mesh('d8','thin',[R],{'DOUBLE_MS':'8'}); mesh('nice','thin',[R],nice=5)
    mesh('nolag','thin',[R],{'NO_LAG':'1'}); mesh('open','thin',[R],{'OPEN':'1'}); mesh('g1','thin',[R],flags='--set gateway.threads=1')
    mesh('all','thin',[R,R*1.08],{'DOUBLE_MS':'8'},'--set gateway.threads=1',5)
    fat.wait()
else:
    for B in ['release','thin','thin','release'][:2 if os.path.exists('second') else 4]: mesh(B,B,[280])
    open('second','w')
