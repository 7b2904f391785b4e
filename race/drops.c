// Which prefetches never arrive? 64 lines are asked for in some way, and each is then timed. gcc -O2 drops.c
#define _GNU_SOURCE
#include <x86intrin.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#define SIZE (2048ull << 20)
static uint64_t s=1;static inline uint64_t rnd(void){s+=0x9e3779b97f4a7c15ull;uint64_t z=s;z=(z^z>>30)*0xbf58476d1ce4e5b9ull;z=(z^z>>27)*0x94d049bb133111ebull;return z^z>>31;}
static char*m;
static inline void spin(int cycles){uint64_t x=3;for(int i=0;i<cycles/3;i++)asm volatile("imul %0,%0;nop;nop;nop;nop;nop;nop;nop;nop;nop;nop":"+r"(x));}
#define ASK(p) asm volatile("prefetcht0 (%0)"::"r"(p))
// `run` lines in a page, `step` apart. Between the touch and the asks, `other` pages are read.
static void test(int run,int step,int touch,int other,int burst,int gap,int later,int hint){
 int missed=0;uint64_t took=0;enum{N=64,R=400};
 for(int r=0;r<R;r++){char*at[N],*base=m+rnd()%2040*(1<<20);
  for(int i=0;i<N;i+=run){char*p=base+(i*4+rnd()%4)*4096+(8+rnd()%(57-run*step))*64;for(int j=0;j<run;j++)at[i+j]=p+64*j*step;}
  if(touch)for(int i=0;i<N;i+=run)ASK(touch==1?(char*)((uint64_t)at[i]&~4095ull):at[i]);
  _mm_lfence();spin(3000);
  for(int i=0;i<other;i++)*(volatile char*)(m+i*4160);
  _mm_lfence();uint64_t t=__rdtsc();
  for(int i=0;i<N;i+=burst){for(int j=0;j<burst;j++){if(!hint)ASK(at[i+j]);else if(hint==1)asm volatile("prefetcht1 (%0)"::"r"(at[i+j]));else *(volatile char*)at[i+j];}spin(gap*burst);}
  _mm_lfence();took+=__rdtsc()-t;spin(4000);
  char*far=m+rnd()%2040*(1<<20);for(int i=0;i<later;i++)*(volatile char*)(far+rnd()%8192*64);
  for(int k=0;k<N;k++){char*p=at[k*37%N];_mm_lfence();t=__rdtsc();_mm_lfence();*(volatile char*)p;_mm_lfence();missed+=__rdtsc()-t>280;}}
 printf("r%dx%d t%d o%d b%d g%d l%d h%d: %.0f%% %lu; ",run,step,touch,other,burst,gap,later,hint,100.*missed/N/R,took/N/R);}
int main(){char*raw=mmap(0,SIZE+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((uint64_t)raw+(2<<20)-1)&~((2ull<<20)-1));madvise(m,SIZE,MADV_HUGEPAGE);memset(m,1,SIZE);
 for(int run=1;run<=4;run*=4){for(int other=0;other<=200;other+=200){test(run,1,1,other,64,0,0,0);test(run,1,1,other,1,30,0,0);test(run,1,1,other,4,30,0,0);test(run,1,1,other,16,30,0,0);test(run,1,1,other,4,12,0,0);puts("");}
  test(run,1,0,0,64,0,0,0);test(run,1,0,0,1,30,0,0);test(run,1,0,0,4,30,0,0);test(run,1,2,200,4,30,0,0);puts("");
  test(run,1,1,200,64,0,0,1);test(run,1,1,200,4,30,0,1);test(run,1,1,200,64,0,0,2);test(run,1,0,0,64,0,0,2);puts("");}
 for(int later=500;later<=8000;later*=2)test(1,1,1,0,1,30,later,0);puts("");}
