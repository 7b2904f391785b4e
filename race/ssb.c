#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
unsigned short idx[4096]; unsigned sums[2048], out[4100]; unsigned char keep[2048];
#define T(name,body) {double a=now();for(int r=0;r<20000;r++){body;asm volatile("":::"memory");}printf("%s %.2f cycles\n",name,(now()-a)/20000/4096/cyc);}
int main(){for(int i=0;i<4096;i++)idx[i]=rand()%2048,keep[i/2]=rand()&1;
double a=now();unsigned long x=1;for(long i=0;i<100000000;i++)asm volatile("imul %0,%0":"+r"(x));double cyc=(now()-a)/3e8;printf("%.2f GHz\n",1/cyc);
T("scatter",for(int i=0;i<4096;i++){sums[idx[i]]+=i;asm volatile("":::"memory");})
T("scatter8",for(int i=0;i<4096;i+=8){unsigned long p[8];for(int j=0;j<8;j++){p[j]=idx[i+j];asm volatile("":"+r"(p[j]));}for(int j=0;j<8;j++)sums[p[j]]+=i;})
T("filter",{long n=0;for(int i=0;i<4096;i++){out[n]=i;n+=keep[idx[i]];asm volatile("":::"memory");}})
T("late address",for(int i=0;i<4096;i++){unsigned long p=idx[i];asm volatile("imul $1,%0,%0;imul $1,%0,%0;imul $1,%0,%0;imul $1,%0,%0":"+r"(p)::"memory");sums[p]=i;})
T("early address",for(int i=0;i<4096;i++){unsigned long p=idx[i];asm volatile("imul $1,%0,%0;imul $1,%0,%0;imul $1,%0,%0;imul $1,%0,%0":"+r"(p)::"memory");out[i]=p;})
}
